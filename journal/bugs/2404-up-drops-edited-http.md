# 2404. A resumed `up` drops an edited `http`

Status: fixed

## Found by

A lead from an earlier round of checks, followed up by a model.

## How it showed

A replica served on its old address again, and the edit was gone from the cluster file.

## Cause

`up` set `http` to `address` for every node.

## Fix

It does so only where the two were equal, or there was no `http`.

## Test

`test_up_keeps_an_http_address_that_was_edited` in `tests/cluster/test_edited_cluster_file.py`.

## Cost

None.
