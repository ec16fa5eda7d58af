# 4324. A node with an old folder takes a revoked token, though its host's file does not list it

Status: fixed

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/old_folder_beats_copied_file.py`.
Its kind is "security", and it needs several faults.

## How it showed

Revoke a token, and copy the cluster file to the hosts, which is the remedy in the known issues. Kill all nodes. Start one host first, with folders from before the change.

It should refuse the token, as it does with empty folders. Both of its nodes took the token for as long as they were alone. It showed in 2 of 2 runs.

## Cause

The stored revision overrides the host's newer file in `Settings::at`. A node takes tokens before any witness has confirmed its revision.

## Fix

A cluster file whose stamp is later than the stored revision outranks it. [The design](../replaced/stamped-files.md) has the reasons.

## Test

`test_a_newer_file_outranks_an_old_folder` in tests/cluster/test_revoked_tokens.py.

## Cost

None.
