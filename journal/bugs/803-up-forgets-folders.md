# 803. `up` discarded an edited `data_dir`, and served fresh zeros

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

After the witnesses' folders were moved and the cluster file edited, `up` started on empty folders under the old names.

## Cause

`up` wrote the cluster file anew, with only the last part of each `data_dir`, and with the usual names for the key, token, prefix
and change files.

## Fix

A resumed `up` keeps every path that the file names. It also marks the file as founded once the nodes are ready, so that folders
which are missing make the witnesses wait.

## Test

`test_up_goes_on_using_folders_and_files_that_were_moved` and `test_up_does_not_take_missing_folders_for_a_new_cluster` in
tests/cluster/test_kept_files_slow.py.

## Cost

Deleting the witnesses' folders no longer resets a local cluster without `accept-loss`.
