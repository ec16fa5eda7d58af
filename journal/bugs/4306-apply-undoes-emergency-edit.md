# 4306. An unrelated `apply` silently brings back a token that was revoked while the witnesses were down

Status: same as 4212

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/apply_undoes_emergency_edit.py`.
Its kind is "security", and it needs one fault.

## How it showed

With the witnesses down, remove a token, copy the folder to the hosts and reload, as docs/apply.md says. Start the witnesses. Apply a new limit from another copy that is at the last revision.

The command should show the token, and refuse. It showed only the limit and exited with 0, and all 8 nodes took the token again. It showed in 2 of 2 runs.

## Cause

`describe` in apply_api.cpp and `Change::require_base` compare with the cell, and not with what the nodes run by. An edit that a reload has taken is recorded nowhere.
