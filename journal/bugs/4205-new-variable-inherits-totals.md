# 4205. An added variable vanishes, and the next one gets its totals

Status: same as 4106

## Found by

The outside check of the operator's commands, run by a model on release 0.9.0, with the script `tools/new_variable_inherits_totals.py`.
Its kind is "wrong", and it needs several faults.

## How it showed

While witness 2 is down, run `variables add errors`, and publish 1000 to it at replica 3. Retire that replica cleanly. Lose the folders of witnesses 0 and 1, and start all three. They recover by themselves. Run `variables add logins`.

`errors` should be 1000 and `logins` 0, or the witnesses should wait. `errors` gives 404, and `logins` a fresh 1000. It showed in 3 of 3 runs.

## Cause

`declare_variable` in src/cli/variables.cpp has a witness make the change, and replicas do not follow the cell `variables`. So no running replica's mark shows that it was lost. `name_orphans` in src/runtime/api/catalog.cpp then looks for nameless totals only after a restore or an accepted loss.

## Fix

Every replica and aggregator [follows the list of variables](../followed-variables.md). So the change is in every replica's mark, and the witnesses take it back or wait.

## Test

`Growth.AReplicaThatNeverUsedAVariableGivesItBackAfterTwoLostDisks` in `tests/unit/library/growth_test.cpp`.

## Cost

See [the design](../followed-variables.md#cost).
