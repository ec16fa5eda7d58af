# 4342. `restore` from an older copy neither restarts nor names a replica that was added since

Status: same as 4213

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/restore_misses_added_replica.py`.
Its kind is "promise", and it needs plain use.

## How it showed

Add an ingress by `apply`. Take a backup, and restore it from a copy of the folder that lacks that ingress.

The replica should start again, or be named. The command exited with 0 and did not name it, and no publish there was saved in 15 s. It showed in 2 of 2 runs.

## Cause

`Restore::find_nodes` lists the nodes of the local file, and not those of the applied revision.
