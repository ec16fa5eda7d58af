# 4218. `join` writes an old revision, although a witness that it was given has the latest

Status: fixed

## Found by

The outside check of the operator's commands, run by a model on release 0.9.0, with the script `tools/join_takes_old_revision.py`.
Its kind is "wrong", and it needs one fault.

## How it showed

Cut witness 0 off from the other hosts. Add an ingress, and apply. On the new host, run `join` with witnesses 0 and 1.

It should write revision 2. It exits with 0 and writes revision 1, with that revision's tokens and rules. The new replica exits: "there is no replica 3". It showed in 3 of 3 runs.

## Cause

`join` in src/cli/join.cpp takes the first witness that answers, and borrows that process's own copy, which may lag. It never reads the register.

## Fix

`join` asks every witness that it is given, and then every node of the revision that it finds, until none has a later one. It refuses if only one node answers, or if some run by edits.

## Test

`test_join_passes_over_a_witness_that_is_behind` in tests/cluster/test_revoked_tokens.py.

## Cost

A silent host delays the command by its timeout.
