# 4223. `init --shards` refuses lists of witnesses that the manual allows

Status: open

## Found by

The outside check of the operator's commands, run by a model on release 0.9.0, with the script `tools/init_refuses_two_witness_hosts.py`.
Its kind is "promise", and it needs plain use.

## How it showed

Run `init --shards 2` with one, two or four hosts in `--witnesses`.

Each should be taken. All three are refused. Only three or six hosts work. It showed in 3 of 3 runs.

## Cause

`hosts_of` in src/cli/placement.cpp deals a list out only if it has exactly three hosts.
