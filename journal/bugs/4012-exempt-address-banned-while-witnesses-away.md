# 4012. An exempt address is banned while witnesses are away

Status: fixed

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

An exempt address is banned. The manual of 0.9.0 excused this by the assumption that begins "While the first shard's witnesses are away".

## Cause

Only the first shard's witnesses had the orders. An actor with an empty folder bans floods as soon as any shard answers, and then had nobody to ask.

## Fix

An actor starts a ban only under a [grant](../grants.md), and enforces none until it has caught up. An unban is confirmed only once every actor has it.

An earlier fix kept copies of the orders in the other shards. It did nothing for a running actor that was cut off, and is deleted.

## Test

`tests/cluster/test_grants.py`, `tests/unit/act/grant_test.cpp` and `model/grants.pml`.
