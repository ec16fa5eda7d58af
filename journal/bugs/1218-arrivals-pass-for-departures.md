# 1218. A small router that samples only arrivals loses half of a flood

Status: fixed

## Found by

The outside check of inputs and bans, run by a model.

## How it showed

A flood of 1.6 times the limit was counted at 0.45 to 0.49 and not banned, in 2 of 2 runs. The router had one way out, and a bundle with subinterfaces. The samples were synthetic.

## Cause

Since the fix of [1142](1142-both-ways-across-sub-agents.md), the one port that all of a member's samples name is taken for its bundle. Here that is the way out.

## Fix

Only traffic that another source also sees tells a member's bundle, so this flood counts in full and is flagged. Other shapes can still mislead that guess, which is then reported as `sflow_both_ways`,
with no sure rate. A ban never rests on it: see [1216](1216-departures-with-no-input.md).

The flood of 1.6 times the limit is not banned, and cannot be. The same samples come from a router where port 11 samples arrivals for bundle 501, port 12 samples departures for bundle 2,
and the host gets 0.8 of its limit. `status` says that a ban may need twice the limit.

## Test

`SflowPorts.MembersThatSampleArrivalsAllCountThoughThereIsOneWayOut` and `SflowPorts.WhatMayHaveCountedTwiceIsEvidenceOnce`, which both failed without the fix. The script that first showed it counts all of the flood, and still asks for the ban.

## Cost

Where several members of a bundle sample a flood and name the bundle as its input, a ban needs up to twice the limit. The alert does not.
