# 4740. Under sFlow with `ban_prefixes`, one host's flood gets its whole /24 blackholed

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/sflow_victim_blackholes_neighbours.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Set `pps = 100000` and `ban_prefixes`, with sFlow at 1 in 1,000 and the default hold. Give eight /24s usual traffic of 0.8 of the limit. Send one host in each 1.2 times the limit for 22 s. The script tries up to four such rounds.

Expected blackholes for the eight hosts alone. Up to all eight /24s were blackholed. A single round shows it about half of the time, and what decides that is not known, so run the script several times after a fix. It showed in 3 of 3 runs.

## Cause

The prefix's sum is proved much sooner than a host that is a little over the limit. Meanwhile `Inquiry::judge_spread` (proof/inquiry.cpp) sets the host apart only while its sampled `excess` is positive or `has_victim` is sure. One look at which chance denies both is enough for a ban of the prefix.

## Fix

[Doubt about a host never counts against its neighbours](../doubt-and-neighbours.md). A host's samples count toward a spread flood only once its traffic since then is surely under the limit.

## Test

`Bystanders.SampledHostsJustOverTheLimitAreBannedAlone` and `Bystanders.RandomFloodsOnAFewHostsNeverBanAnother`.

## Cost

Spread floods on a few hosts that are each near the limit are banned later.
