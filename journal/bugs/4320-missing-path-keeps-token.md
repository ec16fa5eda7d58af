# 4320. A node whose host lacks a named file reports the new revision, and keeps the revoked token

Status: open

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/missing_path_keeps_token.py`.
Its kind is "security", and it needs several faults.

## How it showed

Cut a host off, revoke a token, and copy the folder to the hosts. A file that the cluster file names is missing on that host. End the cut.

Its nodes should drop the token. Both reported revision 2 and took the token. By the code, `status` speaks only of a restart that would fail. It showed in 2 of 2 runs.

## Cause

When `Settings::load` fails, `Reloader::bring_in_line` calls `at` on the settings in memory. That reads the new note from the disk, and so keeps the old settings.
