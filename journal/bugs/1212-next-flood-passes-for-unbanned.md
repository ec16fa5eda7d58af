# 1212. With an ingress dead, the next flood passes for the unbanned one

Status: fixed

## Found by

The outside check of inputs and bans, run by a model.

## How it showed

An unbanned flood ended, and its ingress was killed. Another flood, 15 s later and through another ingress, was flagged and never banned, in 3 of 3 runs. `status` did not say so.

## Cause

Since the fix of [1148](1148-ingress-outage-undoes-unban.md), a case stayed open while an ingress was unheard. The next alert joined it, and kept its
void wish alive.

## Fix

It is the rule of [1211](1211-restarted-ingress-bans-again.md). An ingress that is still dead has brought no flood back. No case is kept open any more.

## Test

`test_the_next_flood_is_banned_whether_the_ingress_of_the_last_dies_or_only_has_nothing_to_send` in `tests/cluster/test_hidden_floods_slow.py`.

## Cost

None.
