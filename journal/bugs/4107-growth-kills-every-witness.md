# 4107. One count to a large variable aborts the witnesses, and again at every start

Status: partly fixed

## Found by

The outside check of saving, run by a model on release 0.9.0, with the script `saving/growth_kills_every_witness.py`.
Its kind is "hang (crash)", and it needs plain use, where memory has a limit.

## How it showed

Limit each witness to 1 GiB of data. Run `variables add big --keys 60000000`, which succeeds. Publish one count to its last key.

A refusal of either step. The witnesses abort with `std::bad_alloc`, and fail again when they are started. Nothing of any variable is saved until they get more memory, and a variable cannot shrink. It showed in 2 of 2 runs.

## Cause

`Node::declare` checks only the limit of 2^26 keys, and asks no node whether it has the room. `Totals::grow` (and `SavedTotals::make_room` with sums) takes and touches the memory for all lower keys when the update is summed. By then it is saved, so each start meets it again.

## Fix

A growth is [refused unless the nodes have the memory for it](../followed-variables.md#memory). A node that is down at that moment, or a replica in another program, is not asked, and can still run out.

## Test

`Growth.KeysForWhichTheWitnessesLackTheMemoryAreRefused` in `tests/unit/library/growth_test.cpp`. `tests/cluster/test_added_variables_slow.py` limits one real witness, and one replica.

## Cost

See [the design](../followed-variables.md#cost).
