# 1036. With routers that batch, floods above the sure rate were missed

Status: fixed

## Found by

The outside check of clients and inputs in 0.5.0, run by a model.

## How it showed

Floods of 30 ms at 1.1 times the stated rate were missed.

## Cause

A batch thins a short flood, and the meter was not told.

## Fix

The reach of a batch (see [1031](1031-slow-exporters-hide-flood.md)) is reported as `long_ticks`, which raises the sure rate.

## Test

`Batches.RaiseTheSureRateByAsMuchAsTheyThinAShortFlood`. It also floods at that rate. The script that first showed it begins its floods while the sure rate is still that of an exporter's first datagram, which it cannot send. The outside check of the fixes gave it 34 s to settle, and it then passed.

## Cost

The sure rate is pessimistic for a router that sends rarely, since a pause cannot be told from a hold.
