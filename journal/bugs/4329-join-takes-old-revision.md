# 4329. `join` writes an old revision, with a revoked token and old paths

Status: same as 4218

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/join_takes_old_revision.py`.
Its kind is "security", and it needs one fault.

## How it showed

Revoke a token while the first witness gets no TCP from the other nodes or the workstation. Join a host, and name that witness and a current one.

It should write revision 2, or refuse. It wrote revision 1, and exited with 0. By the code, any witness that was away gives the same for up to 2 s. It showed in 2 of 2 runs.

## Cause

`join` asks only the first witness that answers, for its follower's copy. It does not read the cell, and ignores `current` in the answer.
