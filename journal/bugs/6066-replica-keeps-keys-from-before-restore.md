# 6066. After a restore, one replica saves counts at keys that the others say do not exist

Status: fixed

## Found by

The outside check of recovery, run by a model.

## How it showed

Its kind is "wrong". The promise: a saved update reaches the totals of every running subscriber (P1 in docs/promises.md).

Take a backup, and grow a variable from 10 to 100 keys. Stop the cluster, and restore the backup. Start the replicas before the witnesses. A client tries key 50 at replica 0 meanwhile, and again when all are ready.

The publish should get 404, or be read everywhere. It gets 200, and the other replicas answer 404 for the key. Replica 0 goes on listing 100 keys, and the others 10. It showed in 3 of 3 runs. In the control the client does not call early. That passes.

Release 0.9.0 passes. The fix of bug 4117 caused it.

## Cause

`variable_with` in src/detector/node/variables_api.cpp takes the stored list, which is from before the restore. `Driver::take_variables` never shrinks a replica's variables, and nothing gives the growth back to the witnesses.

## Test

`tests/open/cases/recovery/replica_keeps_keys_from_before_restore.py`.

## Fix

A replica that has gone by its stored keys gives them back to the witnesses once they answer. It may have saved counts there in another shard by then, so taking the keys away again would hide those.

## Test

`Growth.StoredKeysThatAReplicaHasUsedSinceARestoreReachTheOthers` in `tests/unit/library/growth_test.cpp`.

## Cost

A growth can outlast a restore. Its keys then have only what was saved since.
