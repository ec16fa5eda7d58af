# 6943. An ingress whose clock was far ahead stays unseen for as long

Status: partly fixed

## Found by

The simulator, in seed 310021912 of release 0.9.0 (60e25d1a). Later commits draw that seed differently, and it passes there.

## How it showed

The network held datagrams for hundreds of milliseconds, and then healed. A flood of 1.15 times the limit, 171 ms later, was not flagged in time. With the seed's floods moved later, one was still missed 267 ms after the healing,
which breaks the 200 ms of P8. None was missed from about 300 ms on. The status reported gaps in the signals, as P9 asks.

## Cause

As the network healed, replica 1 dated a tick 297 ms ahead, and stated an error of 350 ms. Its next tick had the right time. The earlier guess, that stated errors thinned the flood, was wrong: all were under 1 ms long before it began.

No time of one ingress may count twice, or harmless traffic would be flagged. So `TickDater` reopens no bin, and `Reception::advance` takes no tick that overlaps one it has counted.
After a step back, the ingress is therefore unseen until the time has caught up with its old dates. Meters take dates up to 300 ms ahead, and a replica keeps its bins shut for up to 650 ms.

## Fix

None was tried. A tick that states a large error could leave its bins open, but that changes what nodes send, and risks a false flag. A reported late flag is the safer side.

## Test

`KnownIssues.AFloodIsFlagged200MsAfterAClockWasFarAhead` in `tests/sim/open_seeds_test.cpp` is expected to fail. It puts a clock 280 ms ahead by a queue from the node's start, which is simpler than the seed's way, and which the promises exclude.
All ten flags are late or missing 200 ms after the queue, and none after 300 or 450 ms. A clock that was 150 ms ahead cost none.

## Later

A tick whose clock states an error of over 4 ms now shuts the bins only up to its end less that error, at the replica and at the meters. Meters already thin such counts until they can fall on any other traffic.
That covers the seed's way, though the seed itself cannot be drawn again. `Hostile.AClockThatStepsBackWithinItsStatedErrorHidesNoFloodAndRaisesNone` and `Signals.BinsReopenAsFarBackAsALostClockSaidThatItMightErr` test it.
The expected failure stays. Its queue passes for a path, so its clock states no such error, and the promises exclude that.
