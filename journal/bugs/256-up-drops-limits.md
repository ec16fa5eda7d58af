# 256. After a full disk, `up` ran with no limit

Status: fixed

## Found by

The outside check of saving, run by a model.

## How it showed

`up --threshold-pps` failed on a full disk, and the next plain `up` wrote rules with no limit.

## Cause

The old rules were renamed before the new ones were written, and missing rules were taken for a new cluster.

## Fix

The old rules are copied, and then replaced in one step. A cluster whose rules are missing is not resumed. The finder's script,
which fills a disk, passes.

## Test

`test_a_refused_up_changes_nothing` in tests/cluster/test_kept_files_slow.py.

## Cost

None.
