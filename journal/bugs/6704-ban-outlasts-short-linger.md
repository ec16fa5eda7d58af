# 6704. A ban outlasts its linger under flow records, or after an actor's death

Status: open

## Found by

A [comparison of the manual's pages](../contradictions.md) with the code, by a model. Nothing was run.

## How it showed

P11 ends a ban `linger_ms` after its flood. Under flow records a ban lasts for two intervals if that is longer. One that only a dead actor wanted lasts 3 s longer.

## Cause

`WantedBans` in src/detector/proof/wanted_bans.cpp keeps a verdict until `report_due`, and `Coordinator::end_of` in src/detector/bans/wishes.cpp adds `kGrace`, so that a restarted actor can prove the flood again.

## Fix

None has been tried. The grace could count from the last proof and not from the linger's end, so that any linger of over 3 s holds it. Until a router's next record is due, a flood that has ended looks like one that goes on. That wait could shrink from two intervals towards one, but no further without lifting bans during their floods.

## Test

tests/open/cases/doubts/ban_outlasts_linger_after_kill.py, the script of bug 3037, shows the case of a dead actor. The case of flow records has no test.

## Since bans are leases

The grace is gone, as in bug 3037. What is left is that under flow records a lease ends no sooner than its next record is due, even where `linger_ms` is shorter. The manual says so, but `check` does not yet refuse such a linger. See [bans as leases](../bans-as-leases.md).
