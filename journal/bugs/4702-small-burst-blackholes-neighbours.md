# 4702. With `ban_prefixes`, a burst that is too small to ban its host blackholes the whole /24

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/small_burst_blackholes_neighbours.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Set `pps = 1000` and `ban_prefixes`. Send a /24 its usual 600 pps. Send one host 700 packets in 0.23 s.

Expected an alert and no ban. The /24 was blackholed, or a /25 where the usual traffic was spread over both halves, for each of three bursts in a run. A burst of 2,100 packets bans only the host, so the smaller burst does the greater harm. The prefix's sum does pass 1,000 packets in that second, but nothing is spread over it. It showed in 2 of 2 runs.

## Cause

Read in the code. `Inquiry::judge_spread` (proof/inquiry.cpp) sets a host apart only while its `excess` is positive. That decays 0.7 s after the burst began. The burst then counts as the neighbours' traffic, and `narrowest` widens until it holds 90%.

## Fix

[Doubt about a host never counts against its neighbours](../doubt-and-neighbours.md). The bursts of up to four hosts are their own.

## Test

`Bystanders.ABurstThatIsTooSmallToBanItsHostBansNobody`.

## Cost

Spread floods on a few hosts that are each near the limit are banned later.
