# 4222. A failed `init --rules` cannot be run again

Status: fixed

## Found by

The outside check of the operator's commands, run by a model on release 0.9.0, with the script `tools/init_cannot_run_again.py`.
Its kind is "promise", and it needs plain use.

## How it showed

Run `init --rules FILE` with a bad replica name. Correct the name, and run it again.

The second run should work. It exits with 1: "cannot copy file: File exists". It showed in 3 of 3 runs.

## Cause

`init` in src/cli/init.cpp copies the rules before it validates the cluster, and never overwrites that copy.

## Fix

`init` validates the cluster before it writes anything, and accepts a copy of the rules that is already there if it has the same text.

## Test

`test_a_failed_init_can_be_run_again` in tests/cluster/test_init.py.

## Cost

None.
