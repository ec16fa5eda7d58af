# 2407. A cluster from `init` counts from zero if all its witnesses' folders are missing

Status: open

## Found by

A lead from an earlier round of checks, followed up by a model.

## How it showed

A cluster that `init` wrote saved 7 packets and was stopped. Its data folders were removed, and after the next start a read gave 200 with a total of zero.

## Cause

Only `founded` in the cluster file tells missing folders from a first start. `up`, `reshard` and `renumber` set it. After `init` the operator
must, as the guide says. The nodes cannot, since the shipped cluster file is not theirs to write.

## Fix

None yet. The first start needs an explicit step, so that forgetting it costs time and not totals.

## Test

`tests/cluster/test_unmarked_cluster.py`, which is expected to fail.

## Cost

None.

## Tried

With `founded = true` put into the new file by hand, the first start waited, and `accept-loss` then gave a cluster that saved. So a fix is possible. It was
not adopted, since `status` tells a new operator that saved updates may be lost, and a script of installation that calls `accept-loss` would also
accept a real loss when it is run again. It needs a step of its own that works once, and every installation, guide and test that starts from `init` must take it.
