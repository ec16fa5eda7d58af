# 1124. A retired replica whose host missed the file goes on counting, and `reload` and `status` pass

Status: fixed

## Found by

The outside check of the operator's tools on 0.5.0, run by a model.

## How it showed

The replica's counts were still saved, `reload` exited with 0, and `status` said "Nothing is wrong".

## Cause

`reload` ignored the answers of retired replicas, and `status` did not ask them.

## Fix

`reload` names a retired replica that answers with another list of nodes. `status` asks each retired replica that a witness still hears, and names it likewise.

## Test

`test_a_retired_replica_that_has_not_been_told_is_named` in `tests/cluster/test_ingresses.py`. The finder's script passes.

## Cost

None.
