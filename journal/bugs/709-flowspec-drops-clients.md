# 709. Flowspec discards the victim's own clients

Status: fixed

## Found by

The outside check of actions, run by a model.

## How it showed

Beside an NTP flood, a server's TCP at 0.4 of the limit, in bursts, got a rule of its own.

## Cause

What a rule left was judged over the span of the kept samples, a fifth of a second, and not over the rule's period.

## Fix

The samples now only propose kinds. `FilterChoice` keeps evidence for each proposed kind and for the rest, and drops a kind when the rest is
proved to pass the allowance and the kind passes it too. It blackholes when the rest is proved and no kind accounts for it within two
periods.

## Test

`Inquiry.FiltersSpareClientsWhoseBurstsTheLimitAllowsWheneverTheFloodBegins`.

## Cost

With Flowspec, a flood of several kinds is banned when its largest kind has passed the allowance, which can be a period later than the flood
as a whole. Each further rule waits for its own proof.
