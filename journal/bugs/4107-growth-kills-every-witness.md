# 4107. One count to a large variable aborts the witnesses, and again at every start

Status: fixed

## Found by

The outside check of saving, run by a model on release 0.9.0, with the script `saving/growth_kills_every_witness.py`.
Its kind is "hang (crash)", and it needs plain use, where memory has a limit.

## How it showed

Limit each witness to 1 GiB of data. Run `variables add big --keys 60000000`, which succeeds. Publish one count to its last key.

A refusal of either step. The witnesses abort with `std::bad_alloc`, and fail again when they are started. Nothing of any variable is saved until they get more memory, and a variable cannot shrink. It showed in 2 of 2 runs.

## Cause

`Node::declare` checks only the limit of 2^26 keys, and asks no node whether it has the room. `Totals::grow` (and `SavedTotals::make_room` with sums) takes and touches the memory for all lower keys when the update is summed. By then it is saved, so each start meets it again.

## Fix

A growth is [refused unless the nodes have the memory for it](../followed-variables.md#memory). Each replica also states its room whenever it reads the register, which it does twice a second. The witnesses remember that while they run,
and so refuse a growth for a replica in another program, or one that is down.

A witness that is down is still not asked, and neither is a replica that has not run since the witnesses started. To the running nodes, an absent one with enough memory looks the same, and no node can hold totals that do not fit.
Such a node used to abort, and took a program that embeds the library with it. Now a turn that finds no memory stops the node for good. Its status says `failed` and names the cause, it gives no totals, and the program exits with 1.
A replica stops as if a later run had taken over, so nothing reads its half-changed totals. The catch is around the turn, and not at each place where totals grow, so it also covers snapshots and rollups.

Under a control group's limit no allocation fails, and the kernel ends the process. That is outside the product's reach.

## Test

`Growth.KeysForWhichTheWitnessesLackTheMemoryAreRefused` in `tests/unit/library/growth_test.cpp`, and the test after it. `tests/cluster/test_added_variables_slow.py` limits one real witness, and one replica.
Its `test_a_node_that_was_down_while_a_variable_outgrew_its_memory_stops_and_says_so` covers both roles, with updates and with sums.

## Cost

See [the design](../followed-variables.md#cost). A small replica holds up growth, by added prefixes too, until it gets more memory or is retired.
