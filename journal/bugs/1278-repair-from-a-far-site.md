# 1278. After a cut between two distant sites, a replica beside its switch repairs slowly

Status: open

## Found by

The outside check of histories, run by a model.

## How it showed

With the sites 250 ms apart one way and cut off for 2 s, totals were exact 3 to 10 s after the drain (P3). `status` said that the replica was behind. The simulator gives about 3 s.

## Cause

Read, and not traced. `RepairWindow` waits at most three of the switch's timeouts, or 60 ms, so every request to the far site counts as lost, and the window stays at its least.

## Fix

None. Repair needs a round trip for each peer.

## Test

`KnownIssues.AReplicaBesideItsSwitchRepairsFromAFarSiteWithinASecond` in `tests/sim/catch_up_test.cpp`, which is expected to fail.

## Cost

None.

## Tried

Nothing was built, for lack of time.
