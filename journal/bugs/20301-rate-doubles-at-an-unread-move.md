# 20301. A rate can double for a moment when a router is given to a replica that has never read the table of owners

Status: fixed

## Found by

`SeededOwners.UnderFaultsEachPacketOfSeveralProbesCountsOnceOrIsReported`, at seed 508 of 600. It was not shown on real processes.

## How it showed

A replica had had no answer from the first shard's witnesses since its start. It got a revision that gave it a router, and signalled that at once. The old holder got the revision 1.1 s later, and signalled the same packets until then. No total was wrong.

## Cause

A replica that knows nothing of the table goes by the declaration. The old holder tells of itself in the fast lane only once it has the revision, and its own grant is being renewed meanwhile.

## Fix

A replica that signals a router tells of itself in the fast lane as soon as it hears of a revision that it lacks. One that is given a router and has not read the table waits half a second for that news, as it does at its start.

## Test

`Owners.NorDoesOneThatHasNeverReadTheTableAndIsGivenARouterWhoseHolderLacksTheRevision` failed before.
