# 4215. After two hosts were replaced, the third never recovers from a lost disk

Status: fixed

## Found by

The outside check of the operator's commands, run by a model on release 0.9.0, with the script `tools/lost_disk_after_replaced_hosts.py`.
Its kind is "hang", and it needs one fault.

## How it showed

In the guide's cluster of three hosts, replace two, one after the other, by `apply` and `join`. Then start the third host's nodes with empty folders.

They should catch up by themselves. After 30 s they still call the old addresses, and refuse the nodes that call them. The cluster has no spare witness until someone copies or applies the files again. It showed in 3 of 3 runs.

## Cause

`RevisionFollower` in src/detector/node/apply/follower.cpp only asks, at the addresses of its host's old file. No node offers its revision to one that lacks it.

## Fix

The first shard's witnesses call all nodes in turn, and give their revision to any that is behind.

## Test

`test_a_node_that_knows_only_dead_addresses_is_given_the_revision` in tests/cluster/test_kept_revisions.py.

## Cost

Up to six HTTP calls from each of them every 2 s.
