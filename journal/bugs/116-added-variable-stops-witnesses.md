# 116. A variable that is added to a cluster with totals stops every witness

Status: fixed

## Found by

A check of release 0.4.0, run by a model.

## How it showed

`check` called the file valid, and the witnesses then refused their folders.

## Cause

A folder holds a digest of all variables, and `check` did not compare it.

## Fix

`check` and `reload` read the first record of each witness's folder on their host, judge it as the witness would, and refuse with the cause and the way back. A witness that is restarted all the same says that too, and changes nothing.

Variables still cannot be added or grown. On a host with no witness's folder, `check` cannot know, and `reload` and `status` name the running nodes, whose variables differ.

## Test

`test_a_variable_that_is_added_is_refused_before_any_witness_restarts_and_nothing_is_lost` in `tests/cluster/test_folders.py`.

## Cost

None.
