# 4325. After a restore, a switch's later revision never reaches the others

Status: fixed

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/switch_never_gives_revision_back.py`.
Its kind is "security", and it needs several faults.

## How it showed

Take a backup, and revoke a token. Lose the folders on three hosts, and restore. Then start a switch on a fourth host, which has the later revision.

The nodes should give the witnesses theirs. After 15 s the other 7 nodes still took the token, and `status` told the operator to check the network. It showed in 2 of 2 runs.

## Cause

Only replicas and aggregators call `RevisionFollower::follow`. `ask_others` asks only those, and only while the witnesses do not answer.

## Fix

A node that asks another for its revision learns which that has, and gives its own if that is later.

## Test

`test_a_switch_gives_back_the_revision_that_a_restore_lost` in tests/cluster/test_kept_revisions.py.

## Cost

None.
