# 4303. A paused replica finishes an old `apply --prefixes` later, which retires a prefix that was added since and lifts its ban

Status: fixed

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/late_commit_retires_prefix.py`.
Its kind is "loss", and it needs one fault.

## How it showed

Pause replica 0 just after it has saved the rules of an `apply --prefixes` that retires a prefix. The command finishes through replica 1, and exits with 0. Add the prefix again, and ban an address in it. Resume replica 0.

Both later commands exited with 0, so the prefix and the ban should stand. The prefix was retired again, a publish to it got 404, and the list of bans was empty. A stalled disk holds the replica at the same place. It showed in 2 of 2 runs.

## Cause

`commit` in src/detector/node/apply/apply_api.cpp calls `PrefixMap::change` with the changes that it planned earlier, and with an empty check. That plans afresh on the newest table, so the write depends on no version. `send_change` tries the next replica without fencing off the first.

## Fix

The call [names the version of the prefixes that its command saw](../versioned-prefix-changes.md), and a shard is written only at that version.

## Test

The two tests `PrefixMaps.ACallThatWasHeldUp...` in `tests/unit/service/prefix_map_test.cpp`.

## Cost

See [the design](../versioned-prefix-changes.md#cost).
