# 258. A capture plays again after a reboot

Status: fixed

## Found by

The outside check of saving, run by a model.

## How it showed

A capture of 1,000 packets gave a total of 2,000 when the nodes were started after a reboot.

## Cause

The start file holds a time since boot, and not which boot.

## Fix

The note beside the start file has the boot's id and the clock at the first reading. In another boot, or with a clock that has gone back, no
replica has a share.

## Test

`CaptureStart.TheFirstReaderDealsTheSharesAndARebootEndsThem`.

## Cost

None.
