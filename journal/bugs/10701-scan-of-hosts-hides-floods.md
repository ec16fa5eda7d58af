# 10701. A large scan hides floods on hosts

Status: fixed

## Found by

A run of `swamped` with a limit for hosts, by a model.

## How it showed

67 of 116 floods were missed, and 42 of those were not reported.

## Cause

Each host of a scan was lent a key and sorted. And once a tick's queue of hosts was full, it dropped a flood's counts like any other.

## Fix

A scan of over 32,768 hosts is [sieved](../sieve.md#other-attacks) first. The last eighth of the queue is kept for hosts that come again at once, or with several packets.

## Test

`TargetAdders.AScanThatFillsTheQueueLeavesRoomForAFlood` and `TargetRules.AScanOfTenMillionHostsASecondHidesNoFlood`. The second shows that the sieve loses no flood, and not its speed.

## Cost

Under such a scan, a host's rate may lack a few packets in each tick in place of one.
