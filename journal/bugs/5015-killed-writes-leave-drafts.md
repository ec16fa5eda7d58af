# 5015. Each kill during a rewrite leaves a whole copy of the history for ever

Status: fixed

## Found by

The outside check of limits and exhausted resources, run by a model on release 0.9.0, with the script `stress/killed_writes_leave_drafts.py`.
Its kind is "promise", and it needs one fault, and a restart.

## How it showed

Kill an actor three times while it rewrites `attacks`, which it does at the first attack of each run. A stalled disk makes that certain. Then let it run and stop cleanly.

The drafts are removed. Three files such as `attacks.202.new` stayed, in 2 of 2 runs. Each has the whole history, which is tens of MiB when it is full.

## Cause

Read in the code. `replace_file` (src/runtime/config/cluster_file_io.cpp) names its draft by the thread's id, and nothing looks for old drafts. That holds for `bans`, the prefixes, the applied files and `owned-exporters` too.

## Fix

Every file that a node rewrites goes through `FileKeeper::replace`, which first removes that file's old drafts.

## Test

`test_the_drafts_of_a_killed_actor_are_removed` in `tests/cluster/test_hung_actor_ends_slow.py`.

## Cost

Each rewrite lists the folder.
