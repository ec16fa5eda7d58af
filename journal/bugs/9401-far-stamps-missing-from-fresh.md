# 9401. A fresh answer lacks updates that a far switch has stamped

Status: fixed

## Found by

The first test of maps in the benchmark, written by a model.

## How it showed

Two witnesses stand in one region, and a second region with its own switch is 30 ms away. In two runs, 63 and 84 fresh answers in the first region lacked updates that had been stamped over 20 ms before. None lacked a saved update.

## Cause

P4 also promises stamped updates on a healthy network, which took for granted that every switch is near the witnesses. Here light cannot bring them in time, and the two near witnesses prove the answer without them.

## Fix

An update that was stamped within the *horizon*, the longest round trip to a region that has replicas, may still be on its way. So a proof counts one as lacking since then. The horizon is the greater of what the cluster file declares and what the node measures.
It is a whole round trip, because nothing shows that a path's two directions are alike. A taker of updates is thus stale once a region is over 20 ms away by round trip, and a taker of sums at about 100 ms.

Going by the latest stamp from each far switch would have been tighter, but a switch that stamps nothing would then have kept every answer stale.

## Test

`NoAnswerIsFreshThatLacksWhatAFarSwitchHasStamped` and `ANearRegionLeavesAnswersFresh` in `tests/sim/region_rules_test.cpp`, and the mutant `far_stamps_forgotten`. The finder's scenario, on real processes, gave no false fresh answer.
