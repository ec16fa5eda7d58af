# 9652. One lost datagram keeps its ingress's bans for 30 s more

Status: fixed

## Found by

The outside check of the promises, run by a model. `run.py --faults attack_under_faults` listed bans for 20 s of calm after their linger, in two runs of two.

## How it showed

Its kind is "promise". P11 says that a ban ends once the flood's ingresses have been heard for `linger_ms` without it.

With a linger of 2 s, a ban ended 2.4 s after its flood. When the exporter skipped one sequence number during the flood, it ended after 32.6 s.
By the code, a router that loses a datagram in every 30 s keeps each of its bans for the full ten minutes more. That was not run. `status` calls such bans unconfirmed, and an unban still lifts them.

It came with leases.

## Cause

An input shows a loss for 30 s, so that a scrape sees it (`Lately` in inputs/pulse.hpp). For as long as an input shows a weakness with no stated size, `TrafficReplica::report` marks the replica's signals as omitting counts.
The meters then list it among the silent, and `Outlook::heard` gives that list to the leases as the unheard. So a memory that was meant for people decides when bans end.

The same holds for kernel drops, and for every other weakness of an input but a longer hold.

The first guess was the meters' own memory of recurring trouble. Two stalls 12 s apart did not lengthen a ban, since that memory reaches only 3 s.

## Fix

Each trouble of an input says whether a flood could pass unseen now, and signals and lists carry that apart from the report. Only it stops a linger. See [what holds a ban](../what-holds-a-ban.md).

## Test

`test_a_ban_ends_while_a_mishap_is_still_reported` failed before. `test_a_ban_waits_while_most_datagrams_are_lost` shows that heavy loss still holds a ban.
