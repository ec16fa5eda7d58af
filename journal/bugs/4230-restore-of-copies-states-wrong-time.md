# 4230. `restore` of copied folders claims counts that it has not restored

Status: fixed

## Found by

The outside check of the operator's commands, run by a model on release 0.9.0, with the script `tools/restore_of_copies_states_wrong_time.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Copy the witnesses' folders. Save 1000 more. Fetch the copies by `cp -r`, which keeps no dates, and restore them.

It should state a time before that publish, or none. It says "Restored what was saved before" the time of the fetch, 5 s after the publish, whose counts are gone. It showed in 3 of 3 runs.

## Cause

`read_copies` in src/cli/restore.cpp takes the time from the files' dates.

## Fix

A folder holds no wall-clock time of its last save, so the command now says that the time is unknown.

## Test

`test_copies_of_folders_are_not_dated_by_their_files` in tests/cluster/test_hosted_restores.py.

## Cost

`status` cannot tell two such restores apart by their backups' times.
