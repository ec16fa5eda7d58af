# 1128. An upgrade from 0.3.0 with a Flowspec rule out erases every ban by hand

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

0.3.0 was filtering an NTP flood. After the upgrade its three bans by hand were gone, a script's ban was never lifted, and later bans had impossible
dates.

## Cause

The backup marked its new records with the bit that 0.3.0 had set for a Flowspec rule. Such a rule passed for an `unban --all` from centuries ahead.

## Fix

The mark is a bit that no release has set.

## Test

`AFlowspecRuleOfRelease030IsNoSweep` in `tests/unit/act/storage_test.cpp`. The finder's script passes.

## Cost

The backup's format changes, which no release has had.
