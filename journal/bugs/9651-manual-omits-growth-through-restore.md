# 9651. The manual does not say that a growth can outlast a restore

Status: fixed

## Found by

The outside check of the promises, run by a model: `site_record.py --shards 2 --sums --tuning --seed 96511`.

## How it showed

Its kind is "docs". A variable had 54 keys at a backup, and 179 after that backup was restored, as it had just before. The check demanded the size of the backup. No total was wrong.

## Cause

The fixes of [6066](6066-replica-keeps-keys-from-before-restore.md) and [6267](6267-accepted-loss-hides-grown-keys.md) do this on purpose. Only the journal said so.

## Fix

docs/library.md says it. The check now lets a variable of the cluster file have any size that was ever declared. It still refuses a smaller size than the backup's, a later variable, and any later count.

## Test

`site_record.py --spoil` shows that the check still catches a shrunken variable and a stray one.
