# 15102. The benchmark takes any weakness for a report of any miss

Status: partly fixed

## Found by

A model that read the record of 0.13.0.

## How it showed

`unreported_misses` stayed at zero for a flood that a replica missed while it showed some weakness, even if its sure rate still promised that flood.

## Cause

The judge kept only the times of weaknesses.

## Fix

Each weakness is recorded with the sure rate that came with it. It excuses a miss only if that rate was above the flood's, or the node stated none. The weakness `host_limits` still excuses any miss of a host, since only a sentence gives its rate.

## Test

`JudgeTest.AWeaknessExcusesNoMissOfAFloodThatItsSureRateStillPromised`.
