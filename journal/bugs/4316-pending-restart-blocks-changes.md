# 4316. While a restart is pending, `apply` exits with 0 and no replica takes the new limits

Status: fixed

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/pending_restart_blocks_changes.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Apply `serves_peers = false` for one replica, and do not restart yet. Then rename an actor in both files, lower the limit, and apply.

Both should take effect at once, or be refused. The command exited with 0, though it printed that the earlier rules still apply. No replica flagged 20 times the new limit. A replica that was retired in this state did not stop. It showed in 2 of 2 runs.

## Cause

`NodeChange::of` takes the new list of replicas only if `extends` holds for the whole list. `TrafficReplica::try_out` checks the rules against the new list, and `reload` against the running one.

## Fix

The list of replicas is merged field by field. A trial now builds the same settings and list of nodes as the real change, and judges the rules against that list.

## Test

`ChangingNodes.AKeyThatWaitsForARestartHoldsNoRenamingBack` in tests/unit/service/apply_test.cpp.

## Cost

None.
