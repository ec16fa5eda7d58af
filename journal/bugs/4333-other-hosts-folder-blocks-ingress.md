# 4333. After one replica's `data_dir` is corrected, no ingress can be added until every node has restarted

Status: fixed

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/other_hosts_folder_blocks_ingress.py`.
Its kind is "promise", and it needs plain use.

## How it showed

Add an ingress and apply. Correct its `data_dir` and apply again. Add another ingress, apply, join and start it.

It should become ready with no restart. No switch answered it for 15 s. It showed in 2 of 2 runs.

## Cause

`extends` (src/protocol/machine/cluster.cpp) also compares the folders of other hosts' replicas. See 4316.

## Fix

The list of replicas is merged field by field, and another node's `data_dir` is ignored.

## Test

`ChangingNodes.AnotherNodesFolderIsNoChange` in tests/unit/service/apply_test.cpp.

## Cost

None.
