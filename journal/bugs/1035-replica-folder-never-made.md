# 1035. Nothing makes a replica's folder

Status: fixed

## Found by

The outside check of inputs, run by a model.

## How it showed

In a cluster from `init`, the history of attacks was empty after a restart.

## Cause

The spool had made the folder, and the spool is gone.

## Fix

A replica makes its folder when it starts.

## Test

`test_a_replica_makes_its_folder_and_keeps_its_history_there`.

## Cost

None.
