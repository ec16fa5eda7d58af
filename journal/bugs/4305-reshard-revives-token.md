# 4305. `reshard` from an older copy of the cluster file brings revoked tokens back

Status: same as 4206

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/reshard_revives_token.py`.
Its kind is "security", and it needs plain use.

## How it showed

Revoke a token from one copy of the folder, and copy that to the hosts. Reshard from another copy, and follow the steps of docs/shards.md. A host's own folder is such an older copy too, since `apply` copies nothing.

The command should refuse, or keep the applied tokens. All 11 nodes took the revoked token, and a publish with it got 200. They reported revision 2, which revoked it, and `status` said "Nothing is wrong". In another run, a copy that lacked an added replica was resharded while that replica still ran. It showed in 2 of 2 runs.

## Cause

`Rebuild` (src/cli/rebuild.cpp) builds on the local file, and never compares it with the cell `applied` that it copies. `Settings::with` then drops the whole applied cluster file, because the name differs. `prefixes renumber` and `variables` use the same code.
