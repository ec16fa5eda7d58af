# 6052. `restore` names only four of the replicas that must be restarted

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

- **Kind:** promise. **Needs:** one fault.
- **Promise:** `restore` names any replica that it could not reach.
- **Steps:** Pause six of nine replicas, and restore a backup.
- **Expected / got:** All six should be named. It names four, "and 2 more". It showed in 3 of 3 runs. The control passes.

## Cause

`Restore::run` in src/cli/restore.cpp prints them with `service::list`, which stops at four. This was read in the code.

## Fix

The command's lists leave nobody out.

## Test

`test_every_replica_that_misses_a_restore_is_named` in tests/cluster/test_hosted_restores.py.

## Cost

None.
