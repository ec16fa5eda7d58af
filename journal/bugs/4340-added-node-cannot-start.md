# 4340. A replica that `apply` adds cannot start on a host that already has the cluster's files

Status: fixed

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/added_node_cannot_start.py`.
Its kind is "promise", and it needs plain use.

## How it showed

Run `ingress add` for a host that runs other nodes, and apply. Run the command that it printed.

The replica should start. It exited with "there is no replica 3". It works only after deleting the host's cluster file and joining again. It showed in 2 of 2 runs.

## Cause

The constructor of `RevisionFollower` looks the node up in the host's own file before it borrows the revision.

## Fix

A node that its host's file lacks takes the revision from the folders of that host's other nodes, or borrows it, before it looks itself up.

## Test

`test_an_added_replica_starts_from_older_files_and_a_restore_from_those_finds_it` in tests/cluster/test_kept_revisions.py.

## Cost

None.
