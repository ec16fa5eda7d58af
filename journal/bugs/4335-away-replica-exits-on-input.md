# 4335. A replica that was away exits over a missing interface, if the folder was copied after `apply`

Status: fixed

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/away_replica_exits_on_input.py`.
Its kind is "promise", and it needs one fault.

## How it showed

Stop a replica, apply an interface that its host lacks, run `push_config`, and start it.

It should run and report `input_down`, as it does without the copying. It exited with 1. It showed in 2 of 2 runs.

## Cause

The constructor of `Inputs` tolerates a failure only if `settings.applied` is set. With a current note, `Settings::at` leaves that empty, though the texts are the same.

## Fix

A replica outlives a missing input once anything has been applied, whichever text it runs by.

## Test

`test_a_replica_that_was_away_outlives_a_missing_input_even_with_the_applied_files` in tests/cluster/test_tried_changes.py.

## Cost

None.
