# 4106. After two lost folders a variable vanishes in silence, and the next new one has its totals

Status: fixed

## Found by

The outside check of saving, run by a model on release 0.9.0, with the script `saving/new_variable_inherits_lost_one.py`.
Its kind is "wrong", and it needs several faults.

## How it showed

With witness 2 down, run `variables add errors`, and publish to it at replica 0. Restart that replica with an empty folder. Empty the folders of witnesses 0 and 1, and start all three. Run `variables add logins`.

The witnesses get the change back or wait. They go on, and `status` says "Nothing is wrong". `errors` gives 404, and `logins` reads a fresh (1500, 3) that nobody published to it. It showed in 2 of 2 runs.

## Cause

A change is guarded only by the marks of replicas that have read it (`Proposer::remember`). `variables add` proposes at a witness, which has no mark, and replicas do not follow that cell. The history is still the founded one, so `name_orphans` in `runtime/api/catalog.cpp` does not look for totals with no name.

## Fix

Every replica and aggregator [follows the list of variables](../followed-variables.md). So the change is in every replica's mark, and the witnesses take it back or wait.

## Test

`Growth.AReplicaThatNeverUsedAVariableGivesItBackAfterTwoLostDisks` in `tests/unit/library/growth_test.cpp`.

## Cost

See [the design](../followed-variables.md#cost).
