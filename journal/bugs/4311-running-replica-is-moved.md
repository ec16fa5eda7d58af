# 4311. The first `apply` gives a running replica another address, and all that it counts is lost

Status: fixed

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/running_replica_is_moved.py`.
Its kind is "loss", and it needs plain use.

## How it showed

Change a running replica's host in the cluster file. Run `push_config`, and then the cluster's first `apply`. Send 1,000 packets through that replica, and stop it cleanly.

The command should refuse with "Stop it first", as it does without the copying. It exited with 0, and 0 of the 1,000 packets were counted. By the code, the first `apply` after a resharding has the same hole. It showed in 2 of 2 runs.

## Cause

`Change::try_out_at_old_addresses` takes the old addresses from `present_`. With no revision, that is the files on a replica's disk, and not what the nodes run by.

## Fix

`apply` takes the old addresses from the texts that the nodes run by, and not from a replica's disk.

## Test

`test_a_running_replica_is_not_moved_by_files_that_were_copied_first` in tests/cluster/test_tried_changes.py.

## Cost

None.
