# 8101. A router that samples 1 in 1,000 is counted at 1 in 1

Status: fixed

## Found by

A model that used release 0.9.2 with ordinary routers.

## How it showed

A sampler's options named random selection of 1 in 1,000, after an interval of 1,000 which that algorithm does not use. Ten times the limit counted as 800 packets for 800,000, with no alert and no report.

## Cause

Elements 305 and 309 shared a slot, and 304 was not read. So one algorithm's population was divided by another's interval.

## Fix

Each element has its own slot, and the algorithm chooses the parameters. With no algorithm, every complete reading is a candidate. Elements 34 and 50 had shared a slot too.

## Test

`IpfixDecoder.TheAlgorithmSaysWhichParametersGiveTheRate`, `DeclaredFlows.AnIntervalBesideAPopulationHidesNoFlood` and `test_each_counts_exactly_and_only_the_flood_is_banned`.
