# 6224. A restore from an unedited older copy moves a stopped replica back to its former host, and it cannot start

Status: fixed

## Found by

The outside check of the fixes to configuration and access, run by a model.

## How it showed

Its kind is "hang". A restored cluster runs by the latest revision, and an old copy of the files changes nothing (docs/apply.md).

Keep a copy of the files. Move a replica to another host by `apply`, and take a backup. Stop all nodes, and lose the other hosts' folders. Start those nodes, restore from the kept copy, and start the replica.

The replica should start. The restore showed the move and exited with 0. The replica exited with "Cannot assign requested address", though its file, its folder and the backup had the right one. It showed in 2 of 2 runs, and not with the trigger left out.

It is a regression from the fix for 4224: 0.9.0 passes.

## Cause

`move_nodes` in src/cli/restored_revision.cpp takes any other address of a silent node for a move, even in a file whose stamp and note show it to be an unedited older revision.

## Fix

Unless witnesses have moved, a node moves only if it answers at the address in the command's file. The command names the others.

## Test

`test_a_restore_moves_only_running_nodes_and_undoes_no_later_file` in tests/cluster/test_kept_revisions.py.

## Cost

A moved node that has not been started needs an `apply` afterwards.
