# 4328. `reload` exits with 0 though it missed a witness, which keeps a revoked token

Status: fixed

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/reload_excuses_silent_witness.py`.
Its kind is "security", and it needs one fault.

## How it showed

Remove a token and copy the file to every host. Reload while one witness's link is down, and bring the link back.

The command should name the witness. It exited with 0, and the witness went on taking the token, which may accept a loss there. It showed in 2 of 2 runs.

## Cause

`reload_nodes` in src/cli/change.cpp excuses a silent switch, leaf or witness, because it reads no rules. It does read tokens and addresses.

## Fix

`reload` excuses a switch, leaf or witness only if its host says that the port is closed.

## Test

`test_reload_names_a_witness_that_is_silent_but_not_stopped` in tests/cluster/test_tried_changes.py.

## Cost

A dead host makes the command exit with 1.
