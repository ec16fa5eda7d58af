# 4223. `init --shards` refuses lists of witnesses that the manual allows

Status: fixed

## Found by

The outside check of the operator's commands, run by a model on release 0.9.0, with the script `tools/init_refuses_two_witness_hosts.py`.
Its kind is "promise", and it needs plain use.

## How it showed

Run `init --shards 2` with one, two or four hosts in `--witnesses`.

Each should be taken. All three are refused. Only three or six hosts work. It showed in 3 of 3 runs.

## Cause

`hosts_of` in src/cli/placement.cpp deals a list out only if it has exactly three hosts.

## Fix

With `--shards`, any list that is too short is dealt out in turn.

## Test

`test_a_short_list_of_witnesses_is_dealt_to_the_shards` in tests/cluster/test_init.py.

## Cost

None. `init` warns when a shard's witnesses share a host.
