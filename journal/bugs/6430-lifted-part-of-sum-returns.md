# 6430. A part of a sum's diversion that the rules lifted comes back with no flood

Status: fixed

## Found by

The outside check of the actors and clients of release 0.9.1, run by a model.

## How it showed

Its kind is "wrong". A ban that new rules lift needs a new flood to come back (docs/actions.md).

A flood gets a group's two /24s diverted, and ends. Put one /24 in `allow`, which lifts its diversion. Take it out 5 s later.

Expected no route for it. It was diverted again. It showed in 2 of 2 runs, and the control passed.

## Cause

Read in the code. A wish is ended only when the rules refuse all that it calls for. Nothing notes a part that they have lifted.

## Fix

A wish notes each part that rules have lifted. See [lifts](../replaced/lifted-for-good.md).

## Test

`ChangedRules.ALiftedPartOfASumStaysLifted` failed before the fix. The first case is tests/open/cases/connectors/lifted_part_of_sum_returns.py (in commit 869ac3d8).

## Cost

None.
