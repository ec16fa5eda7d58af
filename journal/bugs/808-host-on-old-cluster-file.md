# 808. `reload` and `status` pass a host with an old cluster file

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

A replica whose host had missed a new input or key passed as using the files.

## Cause

Nodes reported digests of their variables and names alone.

## Fix

They also report digests of the addresses, the tuning, the keys and their own inputs, and both commands compare them. The page's survey
leaves out inputs, since a running node does not know the others' present ones.

## Test

`test_a_host_that_was_left_on_an_old_cluster_file_is_named`.

## Cost

`/v1/status` and `/v1/reload` have the field `settings`. During a rolling change, `status` names the nodes that are yet to restart.
