# 6704. A ban outlasts its linger under flow records, or after an actor's death

Status: fixed

## Found by

A [comparison of the manual's pages](../contradictions.md) with the code, by a model. Nothing was run.

## How it showed

P11 ends a ban `linger_ms` after its flood. Under flow records a ban lasts for two intervals if that is longer. One that only a dead actor wanted lasts 3 s longer.

## Cause

`WantedBans` in src/detector/proof/wanted_bans.cpp keeps a verdict until `report_due`, and `Coordinator::end_of` in src/detector/bans/wishes.cpp adds `kGrace`, so that a restarted actor can prove the flood again.

## Fix

The grace went when [bans became leases](../bans-as-leases.md), as in bug 3037. A linger that is shorter than the wait for the next flow record is now refused, along with that of bug 9552. See [what holds a ban](../what-holds-a-ban.md#the-least-linger).

## Test

`test_a_linger_that_an_input_cannot_honour_is_refused` failed before. `Leased.ABanEndsOnTimeWhicheverActorsDieOrPauseAsItsFloodEnds` has the dead actor.
