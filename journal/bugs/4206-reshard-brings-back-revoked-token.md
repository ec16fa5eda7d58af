# 4206. `reshard` from a folder that is behind brings back revoked tokens and retired replicas

Status: fixed

## Found by

The outside check of the operator's commands, run by a model on release 0.9.0, with the script `tools/reshard_brings_back_revoked_token.py`.
Its kind is "security", and it needs plain use.

## How it showed

Revoke a token and retire a replica by `apply` from one copy of the folder. Stop the cluster, and run `reshard` from another copy, such as a host's or a second operator's.

The command should refuse, as `apply` would, or keep the applied cluster file. It exits with 0 and warns of nothing. The revoked `operate` token gets 200, and the retired replica runs. It showed in 3 of 3 runs.

## Cause

`Rebuild` in src/cli/rebuild.cpp edits the local file. It copies the cell `applied`, but never compares it with that file or with `cluster.toml.applied`. `Settings::with` then ignores the applied cluster file, since the name has changed. `renumber` and a stopped `variables add` share the code.

## Fix

`Rebuild` first brings an older cluster file up to the latest revision, and keeps the old one. The new witness folders get the stored revision and revocations. [The design](../replaced/stamped-files.md) has the reasons.

## Test

`test_a_resharding_from_older_files_keeps_the_tokens_and_rules_even_without_its_first_shard` in tests/cluster/test_kept_revisions.py.

## Cost

Edits of an outdated file that were never applied are left in the kept copy.
