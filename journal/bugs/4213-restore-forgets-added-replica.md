# 4213. `restore` on a host neither restarts nor names a replica that `apply` added

Status: fixed

## Found by

The outside check of the operator's commands, run by a model on release 0.9.0, with the script `tools/restore_forgets_added_replica.py`.
Its kind is "promise", and it needs plain use.

## How it showed

Add an ingress by the guide, which copies nothing to the other hosts. Run `restore` on a witness's host, as the guide allows.

The replica should start again, or be named. The command exits with 0 and names nobody. The replica saves nothing until someone restarts it, and then drops what it has counted. It showed in 3 of 3 runs.

## Cause

`restore` in src/cli/restore.cpp takes the nodes from the local file, and not from the applied revision.

## Fix

`restore` takes the list of nodes from the latest revision of the backup and the witnesses.

## Test

`test_an_added_replica_starts_from_older_files_and_a_restore_from_those_finds_it` in tests/cluster/test_kept_revisions.py.

## Cost

None.
