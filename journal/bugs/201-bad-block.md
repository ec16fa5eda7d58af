# 201. One unreadable block hangs a witness at every start

Status: fixed

## Found by

The outside check of saving, run by a model.

## How it showed

With one flipped bit under btrfs, the witness spun in the kernel, logged nothing and ignored SIGTERM.

## Cause

Files were mapped, and a mapping cannot return an error.

## Fix

Files are read. One that the device cannot read to its end makes the folder damaged, whatever the part before it looks like. Zeros in its place would have passed for a clean end.

## Test

`AFileThatCannotBeReadToItsEndIsDamage` in `tests/unit/library/cluster_past_test.cpp`. The finder's script recovers, for a log and for a checkpoint.

## Cost

A start copies each file into memory, one at a time, and syncs it.
