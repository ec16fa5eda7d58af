# 6223. After a restore onto a new host, no edit can revoke a token, and the next `apply` is refused

Status: fixed

## Found by

The outside check of the fixes to configuration and access, run by a model.

## How it showed

Its kind is "security". While the witnesses are down, an edit of the last applied folder takes effect by a reload. `apply` refuses only what may undo another's change (docs/apply.md).

Apply, and take a backup. Lose all folders and one host. Write its new address into the last applied folder, copy that to the hosts, and restore. Remove a token, and try `apply --dry-run`. Kill the witnesses, copy the folder and reload.

Both should work. The dry run said that the files "were not edited from revision 2", which was made from them. The reload exited with 1, and all 5 running nodes kept the token. It showed in 2 of 2 runs, and not with the trigger left out.

It is a regression from the fix for 4224: 0.9.0 passes.

## Cause

`settle_revision` in src/cli/restored_revision.cpp makes a revision, and `restore` neither stamps the operator's files with it nor writes the note.

## Fix

After a restore that made a revision, the command's cluster file follows it. The rules and the note do too, if the rules are the same.

## Test

`test_the_folder_that_moved_a_node_in_a_restore_stays_up_to_date` in tests/cluster/test_kept_revisions.py.

## Cost

None.
