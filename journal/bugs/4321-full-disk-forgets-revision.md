# 4321. A node whose disk was full never stores the revision, and takes the revoked token after a restart

Status: fixed

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/full_disk_forgets_revision.py`.
Its kind is "security", and it needs several faults.

## How it showed

Fill a replica's disk, revoke a token, and make room again. Copy the cluster file to the hosts. Eight seconds later kill all nodes, and start that replica first.

It should refuse the token. `apply` had said "8 of 8 nodes have", and `status` had found nothing. The replica started at revision 1, and took the token. It showed in 2 of 2 runs.

## Cause

`RevisionFollower::keep` only logs a failure. It is never tried again, and is no problem in the node's report.

## Fix

[A thread of its own](../background-copies.md) writes the copy, and tries again twice a second. `apply` and `status` name the node until it succeeds.

## Test

`test_a_token_is_revoked_beside_a_sick_disk_and_stays_so` in `tests/cluster/test_sick_folders_slow.py`.

## Cost

See [the design](../background-copies.md#cost).
