# 16507. Among 3,000 policed hosts, a victim's clients are dropped for 125 ms after its flood

Status: partly fixed

## Found by

A model that tested the responses of 0.13.0 with real frames.

## How it showed

With 3,000 hosts over a small limit, drops outlasted other floods by 114 to 239 ms. P14 allows 50.

## Cause

A meter reports 128 readings in each 5 ms, in turn, whether or not they have changed.

## Fix

Up to 64 floods of 10,000 pps or more are now read in every turn, on top of those 128. In the tester's script the last drop then came 13 to 67 ms after the end, with a median of 33, on a busy machine. Further floods of that size still wait their turn, as do all smaller ones.

I first gave all large floods half of each turn. That made a carpet of 384 wait 40 ms for its readings, where it had waited 10.

## Test

`PolicingACarpet.SmallFloodsDoNotProlongTheDropsAfterALargeOne`, which failed before the fix. No script shows the rest, which needs millions of packets a second.
