# 12401. Kestrel's ordinary load is reported as weakened

Status: fixed

## Found by

The weaknesses that the benchmark records, read by a model.

## How it showed

In healthy runs of `kestrel-200`, `kestrel-margins` and `backbone`, every node said `cuts` nearly all of the time, and that the limits were too low for the traffic.

## Cause

By a model of that traffic, the cuts add up to 0.099 of the limit, and real ticks bring them to 0.11. The warning came at 0.1, though a flood of 1.15 times the limit has another 0.03 in hand for loss.

## Fix

Cuts may take 0.02 of what loss leaves, as they already could on a map. A second frame from a lower weight would have brought them to 0.086, for 60% more records at every meter, and a third frame only to 0.098.

## Test

`Outlook.CutsMayTakeMostOfWhatLossLeavesOfTheMargin`.
