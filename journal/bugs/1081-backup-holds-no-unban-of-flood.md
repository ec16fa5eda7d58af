# 1081. An unban of a flood's victim is confirmed through a backup that cannot hold it

Status: fixed

## Found by

An outside check of the fixes to orders, run by a model.

## How it showed

The unban was confirmed through the backup. An actor that learnt of it only from there kept the blackhole.

## Cause

The backup's copy of an unban had no time, so it voided no wish.

## Fix

A bit says that the unban holds from the time of its stamp. One that seems to be from the future voids nothing.

## Test

`AnUnbanOfAFloodPassesThroughTheBackup` in `tests/unit/act/orders_test.cpp`.

## Cost

None.
