# 4312. After a resharding, nodes start with the rules from `init`, and the actors lift a ban by hand

Status: same as 4225

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/reshard_forgets_applied_rules.py`.
Its kind is "wrong", and it needs one fault.

## How it showed

Make a prefix `bannable` by `apply`, and ban an address in it. Reshard. Start the first shard's witnesses 8 s after the other nodes.

The nodes should start from their stored revision, as they do after any other stop. The replicas ran at revision 0, and the JSON lines had `ban`, `unban` and `ban`. The old limits and `allow` list apply meanwhile too. It showed in 2 of 2 runs.

## Cause

`read_copy` in src/detector/node/apply/follower.cpp drops a copy with another cluster name, and a resharding changes the name. `TrafficReplica::poll` lets an actor act once any shard has caught up.
