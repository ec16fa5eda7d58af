# 6233. After a resharding is undone, no edit can revoke a token while the witnesses are down

Status: fixed

## Found by

The outside check of the fixes to configuration and access, run by a model.

## How it showed

Its kind is "security". While the witnesses are down, an edit of the last applied folder takes effect by a reload (docs/apply.md).

Apply, reshard, apply a limit, and undo the resharding as docs/shards.md says. Kill the witnesses. Remove a token, copy the folder and reload.

The token should stop working. The reload exited with 1, and all 5 running nodes kept it. It showed in 2 of 2 runs, and not with the trigger left out.

It is a regression from the fix for 4207: 0.9.0 passes.

## Cause

Nodes keep the abandoned history's revision. The file that is put back has an earlier stamp, so `Settings::has_seen` passes over every edit of it until the next `apply`.

## Fix

Under a revision of another name, a node takes only the tokens that both it and the host's file list.

## Test

`test_an_edit_revokes_a_token_after_a_resharding_was_undone` in tests/cluster/test_kept_revisions.py.

## Cost

Undoing a resharding drops the tokens that were added since, and only `apply` then adds one.
