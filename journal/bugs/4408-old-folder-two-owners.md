# 4408. A replica that returns with an old folder doubles the totals, and causes a false flag

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/old_folder_two_owners.py`.
Its kind is "wrong", and it needs several faults.

## How it showed

An exporter is moved. Its old owner starts with a copy of its folder from before the move, while two witnesses are stopped. The router sends 70% of the limit to both.

The traffic should count once, with no flag. It is flagged, and the saved total is exactly twice the traffic. It showed in 2 of 2 runs.

## Cause

`ExporterOwners::poll` opens gates by `owned-exporters` after 0.5 s. What passes goes to the rates and the adder at once. It is not taken back when the witnesses then name another owner, although none of it had been saved. Read in the code.

## Fix

Counts enter the totals only under a grant that the witnesses have confirmed within 3 s. Others are held, and are then judged against the other replicas' trails. A replica that goes by its list first asks the others which exporters they have, and leaves those out of the rates. Its samples prove no ban, and `status` says so. If it reaches a meter, but neither a witness nor the true owner, a false flag remains possible, for which there is [no fix](../replaced/owners-by-trails.md#what-has-no-fix).

## Test

`Grants.AreNotGivenByAListInAFolder` shows it. It failed when an open gate counted with no grant. `test_an_old_list_neither_doubles_nor_flags_while_the_witnesses_are_away` fails on 0.9.1. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.

## Since routers are declared

The folder has no list of routers any more. A replica that starts takes the newest revision that any node shows it, and flags only the routers of which that makes it the owner. tests/cluster/test_old_owner.py runs the steps above, and judges the total and the flags.

One form remained until 0.11.0. The replica has a revision from before the move, reaches a switch, and reaches neither two witnesses nor any node that has the newer one. Another model reproduced it: 0.7 of the limit was flagged. It needs no old folder, only a replica that was down during the move.

That was held to have no fix, since the replica seemed to know just what a true owner that is cut off knows. But the two owners meet in a meter, so [the fast lane can tell it](../rival-owners.md). `test_one_that_missed_the_move_and_reaches_only_switches_raises_no_false_flag` judges the flags, and fails on 0.10.0. `Owners.OneThatMissedAMoveAndStartsWithOnlySwitchesDoublesNoRate` and the tests after it count each packet's signals.
