# 1054. An unban withdraws the operator's own blackhole

Status: fixed

## Found by

An outside check of the changes in 0.5.0, run by a model.

## How it showed

A static route with the ban's next hop, `origin igp` and another community went with the unban.

## Cause

Only the next hop and the origin told a ban's route from the operator's.

## Fix

Communities, and the presence of other attributes, do too.

## Test

`AnOperatorsBlackholeWithOtherAttributesIsNoBan` in `tests/unit/act/speaker_test.cpp`. The finder's script now passes.

## Cost

A route that differs in nothing, or only in well-known communities, still counts as the ban's.
