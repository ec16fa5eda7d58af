# 4007. A flood was missed after a leaf returned

Status: open

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

One flood of 2,286 was missed just after a leaf returned. It was never traced.

## Tried

The run had 45 virtual machines that lost cores to their neighbours, and cannot be repeated on one. `NewWays.EveryFloodIsFlaggedWhileALeafReturns` restarts a leaf after 2 s in the simulator, with six switches, and sends 240 of the weakest floods in the 600 ms after that.
None is missed. On that fleet [unsure clocks](../ordinary-datagrams.md#unsure-clocks-hid-the-floods) hid other floods, so they may have hidden this one, but that is a guess.

A second search added what that fleet had: one or both leaves return while any node may pause for up to 200 ms, with 0.1% loss. In 300 seeds, all 8 replicas flagged all 2,400 floods. By the code, a leaf carries no signal to an aggregator and no first copy of a rise, so its return may have been a coincidence.
One way to miss a flood on such hosts has since been closed: a replica's two switches stalling together ([8001](8001-neighbouring-switches-fail-together.md)). Nothing shows that it was this one.

## Test

No test shows it, since it has not been reproduced. `NewWays.NoFloodIsMissedWhileLeavesReturnAmongPausesAndLoss` keeps four of those seeds.
