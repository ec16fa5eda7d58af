# 514. `limits` did not see the prefix with the most packets

Status: fixed

## Found by

The outside check of clients, run by a model.

## How it showed

Beside 120 prefixes with more bits, one with 50,000 pps was not recorded, and the suggestion was 6,600.

## Cause

A survey kept its 100 keys by bits alone.

## Fix

A survey always holds the 16 busiest by packets, and fills the rest by bits.

## Test

`Peaks.TheKeyWithTheMostPacketsIsRecordedBesideManyWithMoreBits`. The script that first showed it passes.

## Cost

Up to 16 of the last places of `top --count 100` go to prefixes with few bits.
