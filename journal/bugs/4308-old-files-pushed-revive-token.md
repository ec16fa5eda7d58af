# 4308. Copying an older cluster file to the hosts brings revoked tokens back, under the new revision's number

Status: fixed

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/old_files_pushed_revive_token.py`.
Its kind is "security", and it needs plain use.

## How it showed

Revoke a token, and run `push_config`. From a second copy of the folder, which was made earlier and has never been applied, run `push_config` and `restart_each`, as for a change of key.

The nodes should run by revision 1, which was not made from these files. All 8 took the revoked token, and reported revision 1. By the code, copying any older `cluster.toml` alone does the same, which `status` advises when a copy lacks a node. It showed in 2 of 2 runs.

## Cause

`Settings::at` trusts `cluster.toml.applied` for whatever files lie beside it. Nothing binds the note to the files, so older files pass for later edits.

## Fix

A file counts only if its own stamp names the latest revision. Nodes also remember removed tokens, which covers an unedited copy of that revision. [The design](../replaced/stamped-files.md) has the reasons.

## Test

`test_an_older_file_that_is_copied_to_a_host_does_not_count` in tests/cluster/test_revoked_tokens.py.

## Cost

`apply` writes a line into both files.
