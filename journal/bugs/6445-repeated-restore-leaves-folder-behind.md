# 6445. After a killed restore onto a new host is run again, no edit can revoke a token, and `apply` is refused

Status: fixed

## Found by

The outside check of the operator's tools in release 0.9.1, run by a model.

## How it showed

Its kind is "security". A killed `restore` is run again (docs/deploy.md). It brings the cluster file up to the revision that it makes, and while the witnesses are down an edit takes effect by a reload (docs/apply.md).

Restore onto one new host, while another ingress's host is dead. Kill the command while it waits for that ingress at its end. Run it again 6 s later, which exits with 0. Remove a token, and try `apply --dry-run`. Kill the witnesses, copy the folder and reload.

Both should work. The dry run said that the files "were not edited from revision 2". The reload exited with 1, and all 5 running nodes kept the token. It showed in 2 of 2 runs, and not without the kill. It does not show if the second run follows at once. The fix for 6223 misses this case.

## Cause

`restore` calls `Settlement::note_in` last. In the second run the witnesses lend the new revision, so `settle_revision` sees no move and leaves `made` empty. Nothing stamps the files or writes the note.

## Fix

A restore keeps the id of the revision, so the files need no new stamp. [The design](../replaced/relocations.md) has the reasons.

## Test

`test_the_folder_needs_nothing_from_the_command` in tests/cluster/test_moved_restores_slow.py. It fails on 0.9.1, though already at the restore, by bug 6483.

## Cost

See [the design](../replaced/relocations.md#cost).
