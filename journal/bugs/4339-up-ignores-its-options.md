# 4339. `up --threshold-pps` says that it replaces the rules, and the old limit stays

Status: same as 4219

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/up_ignores_its_options.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Apply once from a copy of the files of an `up` cluster. Stop it, and resume with `--threshold-pps 1000`. Publish 20 times that.

There should be an alert or a refusal. `up` said that the options replace the earlier rules, and printed `ready`. There was no alert. It showed in 2 of 2 runs.

## Cause

`lay_out` in src/cli/local_plan.cpp rewrites the files, and never asks whether the nodes will run by them.
