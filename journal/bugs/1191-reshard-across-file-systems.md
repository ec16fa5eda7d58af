# 1191. `reshard` and `renumber` fail across file systems

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

With one witness's folder on another file system, both ended with "Invalid cross-device link", and left a stray folder. No total was lost.

## Cause

`Rebuild` made every new folder beside that of witness 0, and then renamed each to its place.

## Fix

Each new folder is built beside its own place, and each working copy beside its original.

## Test

`test_a_witness_may_have_a_file_system_of_its_own` in `tests/cluster/test_reshard.py`.

## Cost

None.
