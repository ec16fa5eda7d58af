# 4006. Stale answers go unnamed under extreme load

Status: partly fixed

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

At a load of 500, nothing named a replica's stale answers (script 117).

## Cause

By the code, a replica named only silent publishers, and only while it heard itself. A starved one that did not hear itself said nothing, and nor did one whose answers were stale because most replicas held counts back.

## Fix

If too many publishers are missing and no other problem explains it, the replica says so. Answers that are stale only by their age are named by `tallycast status` and by each answer, but not in a replica's `problems`.

## Test

`HeldKeys.AnApplicationThatStandsStillIsNamedUntilItSaysThatAllIsAdded`. It fails without the fix. Script 117 was not run again, so it is not known whether this was its cause.

## Cost

None.

## Later

A replica whose own ticks cannot keep up now says `overloaded`, before any other problem. `SprayRules.AReplicaWhoseTicksKeepEndingLateNamesItsOwnHostFirst` shows that. Script 117 was still not run again.
