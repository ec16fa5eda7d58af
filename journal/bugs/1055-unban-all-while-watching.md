# 1055. With no outputs, `unban --all` lifts nothing

Status: fixed

## Found by

An outside check of the changes in 0.5.0, run by a model.

## How it showed

The outputs were taken out of the rules. `unban --all` was confirmed, and the ban returned with the outputs.

## Cause

The order lifted the plan's bans, and a cluster that only watches has no plan.

## Fix

A sweep needs no plan. Actors that have ever had an order keep sharing their boards, and `status` names the bans by hand that would return.

## Test

`BansByHandAreNamedAndCanBeLiftedWhileTheClusterOnlyWatches` in `tests/unit/act/orders_test.cpp`. The finder's script now passes.

## Cost

Such actors go on calling each other.
