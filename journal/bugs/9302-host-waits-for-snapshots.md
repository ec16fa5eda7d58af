# 9302. A host that has lost an update which nobody keeps is stale for up to 0.3 s

Status: open

## Found by

A model, when wire version 9 made a scripted test fail.

## How it showed

Its kind is "slow". Twelve replicas on one host lose an update that has left every ring. The test wanted all of them fresh within 100 ms, and they took 104.

The version byte enters the key, and the run depends on the frames' bytes. With only that byte of the key changed, the earlier code gave the same times on all 6 seeds that were compared.
Unchanged, it took over 100 ms on 12 of 24 seeds, and up to 270 ms. The new code does so on 15 of the same 24, and takes up to 295 ms. So the test had passed by luck. The answers are rightly marked stale meanwhile.

## Cause

Not fully traced. In the slow runs the host's first replica has a snapshot at once, and the others take theirs over 100 ms later. That fits `Repairer::on_gone`, which takes a neighbour's word that an update is gone only after that long.
Most are then refused their first snapshot, and wait 20 ms or more for another.

## Test

`KnownIssues.AHostThatLostWhatNobodyKeepsIsFreshWithin100Ms` in tests/sim/leaf_test.cpp is expected to fail.
