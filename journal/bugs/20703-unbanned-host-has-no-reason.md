# 20703. Under a limit for hosts, `status` does not say why a flood gets no ban

Status: fixed

## Found by

[An outside check of the connectors](../runs/outside-check-connectors-0.14.0.md), run by a model as tester.

## How it showed

Its kind is "promise", and it needs no fault. docs/responses.md says that when a flood goes on and nothing is banned, `status` says why.

Under `host_pps = 10000`, a host got five times that for a tenth of each second, through an sFlow router. It had one alert, which stayed active for all 25 s, and rightly no ban. `status` said "Nothing is wrong". Under `pps = 10000`, the same traffic got the sentence that the prefix is flagged, but that no address in it is proved to be over the limit.

A steady flood shows it too. Under a host's limit on UDP with `fragment = false`, three floods of three times the limit came for 35 s, in IPFIX records that do not tell fragments. All were flagged and none was banned. `status` said only that the limits for hosts were weakened by `silent_ingress`, and nothing of bans.

## Cause

This was read in the code. `AttackTracker::apply_terms` clears `may_ban` where the meters prove the ban. `why_nothing_is_done` takes that to mean that the rules want no ban, and gives no sentence.

## Fix

A case remembers that the meters would ban its host, and when they last proved it, so `status` can give the reason.

## Test

`test_status_says_why_a_host_that_gets_only_bursts_is_not_banned` failed before the fix. The finder's script passes.
