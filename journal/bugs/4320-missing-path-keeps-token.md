# 4320. A node whose host lacks a named file reports the new revision, and keeps the revoked token

Status: fixed

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/missing_path_keeps_token.py`.
Its kind is "security", and it needs several faults.

## How it showed

Cut a host off, revoke a token, and copy the folder to the hosts. A file that the cluster file names is missing on that host. End the cut.

Its nodes should drop the token. Both reported revision 2 and took the token. By the code, `status` speaks only of a restart that would fail. It showed in 2 of 2 runs.

## Cause

When `Settings::load` fails, `Reloader::bring_in_line` calls `at` on the settings in memory. That reads the new note from the disk, and so keeps the old settings.

## Fix

The files and their note are read together, and choosing between them and a revision reads nothing. So a node whose files have turned bad judges the ones that it last read.

## Test

`test_a_node_whose_files_are_bad_still_drops_the_token` in tests/cluster/test_revoked_tokens.py.

## Cost

None.
