# 95. A replica that restarts with no witness counts nothing, and passes for heard

Status: fixed

## Found by

A check of release 0.4.0, run by a model.

## How it showed

All 20 floods through it were missed, while the other replicas called it heard.

## Cause

It counted no traffic until it had caught up, which needs the witnesses.

## Fix

A replica that restarts while the witnesses are dead counts its traffic.

## Test

- `test_a_replica_that_restarts_with_no_witness_still_counts_old_and_added_prefixes` in `tests/cluster/test_sflow.py`

The finder's script was run on 0.5.0 before its later fixes, on a loaded machine. It passed: none of 10 floods was missed.

## Cost

None was recorded.
