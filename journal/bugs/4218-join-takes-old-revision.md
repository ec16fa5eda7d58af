# 4218. `join` writes an old revision, although a witness that it was given has the latest

Status: open

## Found by

The outside check of the operator's commands, run by a model on release 0.9.0, with the script `tools/join_takes_old_revision.py`.
Its kind is "wrong", and it needs one fault.

## How it showed

Cut witness 0 off from the other hosts. Add an ingress, and apply. On the new host, run `join` with witnesses 0 and 1.

It should write revision 2. It exits with 0 and writes revision 1, with that revision's tokens and rules. The new replica exits: "there is no replica 3". It showed in 3 of 3 runs.

## Cause

`join` in src/cli/join.cpp takes the first witness that answers, and borrows that process's own copy, which may lag. It never reads the register.
