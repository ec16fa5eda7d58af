# 16608. A region with a core and no ingress was called cut off for good

Status: fixed

## Found by

A model that tested the operator's tools on 0.13.0.

## How it showed

A third region had only a core. `status` called the others partly cut, and `region_heard` was 0.

## Cause

A region counts as heard while its meters' sums come, and a meter that heard no ingress sent none.

## Fix

Such a meter sends an empty frame in each round.

## Test

`ARegionWithNoIngressIsHeard`, with the mutant `idle_meter_is_mute`. The first script passes.
