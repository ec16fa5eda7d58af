# 4749. Turning the pipe on blackholes the present victims, although `flowspec` is set

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/turning_pipe_on_blackholes_flowspec_victims.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Let a victim get its Flowspec rule, with `json_lines` set too. Apply rules without the pipe, and then with it.

Expected the rule again. The victim was blackholed. It showed in 2 of 2 runs.

## Cause

Read in the code. `wants_filters` (proof/wanted_bans.cpp) is false with no pipe, so the filters are cleared, and `joined_filters` never lets them return (4724). Bans from before the pipe is first added have no filters either.

## Fix

Filters are chosen whether or not there is a pipe. See [stored proofs](../replaced/stored-proofs.md).

## Test

`StoredProofs.FiltersAreChosenWhileThereIsNoPipe` in tests/unit/service/stored_proofs_test.cpp.

## Cost

With `flowspec` and no pipe, a host's ban now waits for packets, as it does with one.
