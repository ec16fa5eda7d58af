# 4225. After a reshard, nodes go back to their hosts' first rules, and ban an allowed address

Status: fixed

## Found by

The outside check of the operator's commands, run by a model on release 0.9.0, with the script `tools/reshard_falls_back_to_old_rules.py`.
Its kind is "wrong", and it needs one fault.

## How it showed

Allow an address by `apply`. Reshard to two shards, and copy the files that the command names. Start all nodes but one witness of shard 0. Send that address more than the limit.

It should not be banned, and it is not after the same start with no reshard. It is banned. It showed in 3 of 3 runs.

## Cause

`read_copy` in src/detector/node/apply/follower.cpp drops a node's stored revision, since the cluster has a new name. Only shard 0 has it then. `TrafficReplica::poll` begins to act once any shard answers, by the host's own rules file.

## Fix

A node keeps its stored revision when the cluster's name changes and its identity does not. The new witness folders have a copy too, which a node with an empty folder borrows.

## Test

`test_a_resharding_from_older_files_keeps_the_tokens_and_rules_even_without_its_first_shard` in tests/cluster/test_kept_revisions.py.

## Cost

None.
