# 4334. After a replica with a new leaf is applied, a lost witness cannot be replaced

Status: fixed

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/new_leaf_voids_new_addresses.py`.
Its kind is "promise", and it needs one fault.

## How it showed

Apply a new leaf and a new replica that names it, and do not restart yet. Lose a witness's host, and replace it as docs/deploy.md says.

The new address should take effect at once. `apply` exited with 0, the other nodes refused the new witness, and it did not recover. It showed in 2 of 2 runs.

## Cause

`NodeChange::of` takes the new replica without its leaf, so `Driver::set_addresses` throws before it has set any address. `Reloader::try_out` does not validate that list.

## Fix

A new replica is taken without a leaf or aggregators that the node does not have yet, and the trial validates the merged list.

## Test

`ChangingNodes.AReplicaIsAddedWithoutTheLeafThatWaitsForARestart` in tests/unit/service/apply_test.cpp.

## Cost

None.
