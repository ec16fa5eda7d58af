# 4231. `variables add` fails for as long as witness 0 is cut off from the others

Status: fixed

## Found by

The outside check of the operator's commands, run by a model on release 0.9.0, with the script `tools/variables_add_stops_at_one_witness.py`.
Its kind is "promise", and it needs one fault.

## How it showed

Cut witness 0 off from the other hosts, but not from the operator. Run `variables add` three times.

It should work, since two witnesses go on saving. Each run exits with 1. It showed in 3 of 3 runs.

## Cause

`declare_variable` in src/cli/variables.cpp takes the first witness that is ready, and tries no other.

## Fix

The command tries each running witness until one can read the list.

## Test

`tests/cluster/test_added_variables_slow.py` adds a variable while the first witness gets no datagrams.

## Cost

Each witness that is cut off delays the command by 3 s.
