# 811. Renumbering during an upgrade from 0.2.0 unbans the wrong address

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

A cluster of 0.2.0 was stopped with a ban in force, renumbered and upgraded. The script was told to unban another prefix.

## Cause

Records of 0.2.0 name a prefix by its key, and `renumber` copied them as they were.

## Fix

`renumber` gives them the new key, and refuses if the prefix is being forgotten. An actor's old notes that name keys are not read after a renumbering.

## Test

`ABanOfRelease020IsStillRead` in `tests/unit/act/storage_test.cpp`, for the records. The finder's script now passes.

## Cost

None.
