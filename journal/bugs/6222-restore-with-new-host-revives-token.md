# 6222. A restore that moves one ingress brings back a token that the hosts' files had revoked

Status: fixed

## Found by

The outside check of the fixes to configuration and access, run by a model.

## How it showed

Its kind is "security". A host's file counts if it names the latest revision or a later one (docs/apply.md). Only an `apply` that names a revoked token brings it back (docs/access.md).

Take a backup, and keep a copy of the files. Revoke a token, and copy the files to the hosts. Lose all folders and one ingress's host. Start the other nodes. Write the ingress's new address into the kept copy, and restore from it.

The token should stay out, as it did just before the restore. All 8 nodes took it. The command exited with 0, and showed only the address. It showed in 2 of 2 runs, and not with the trigger left out.

It is a regression from the fix for 4224: 0.9.0 passes.

## Cause

`settle_revision` in src/cli/restored_revision.cpp gives the backup's old texts a new generation, which outranks the hosts' stamps. It does not ask what the nodes run by.

## Fix

Before it makes a revision, `restore` fetches the files that the nodes run by, and refuses to undo a later one. It also makes none for a node that does not run at its new address.

## Test

`test_a_restore_moves_only_running_nodes_and_undoes_no_later_file` in tests/cluster/test_kept_revisions.py.

## Cost

The operator must restore with the hosts' files.
