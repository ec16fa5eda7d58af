# 4304. After a resharding is undone, `apply` says that all nodes have the change, and none uses it

Status: same as 4207

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/undone_reshard_voids_applies.py`.
Its kind is "security", and it needs plain use.

## How it showed

Reshard, apply a limit, and undo the resharding by putting the old file back and running `push_config`. Remove a token and apply, with the `--overwrite` that the command asks for.

The token should stop working. The command said "Applied as revision 2, which 8 of 8 nodes have", all 8 took the token, and `status` found nothing. By the code, every later change is ignored too, until the note on the hosts is replaced. It showed in 2 of 2 runs.

## Cause

`Settings::at` runs by the host's files if their note is `>=` the revision's id. The note has the generation of the abandoned history, which is a later time than any revision of the old history will ever have.
