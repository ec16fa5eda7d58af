# 4111. A node with a hung disk goes on accepting a revoked token

Status: fixed

## Found by

The outside check of saving, run by a model on release 0.9.0, with the script `saving/hung_disk_keeps_revoked_token.py`.
Its kind is "security", and it needs one fault.

## How it showed

Hang replica 2's disk. Add a token and apply. Remove it and apply.

401 everywhere. The three replicas answer a publish with 401, 401 and 200. Each `apply` takes 30 s, exits with 0, and says that the node "catches up by itself". It showed in 2 of 2 runs. A switch and a witness did the same.

## Cause

`RevisionFollower::take` in `detector/node/apply/follower.cpp` calls `keep` while it holds `taking_`, so no later revision gets in.

## Fix

[A thread of its own](../background-copies.md) writes the copy, after the revision is in force. `apply` and `status` name a node whose write has not ended after 5 s.

## Test

`test_a_token_is_revoked_beside_a_sick_disk_and_stays_so` in `tests/cluster/test_sick_folders_slow.py`.

## Cost

See [the design](../background-copies.md#cost).
