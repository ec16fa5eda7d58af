# 10401. A second lost core can hide a short flood

Status: open

## Found by

750 fresh seeds of `simulate --trial map`, run by a model. Seeds 387 and 758 failed.

## How it showed

Two regions lost their cores within half a second, and the first came back just after the second died. In seed 387 one replica never flagged a flood of 30 ms at 1.15 times the limit, which all others did.
In seed 758 nobody flagged one of 100 ms that entered by a replica which had turned to the second core. A third core worked throughout.

## Cause

The datagrams of the two seeds show two causes.

1. A replica made up for dead ways only if none of its ways worked. Its own core had just returned and so passed for one, and the third core got neither its signals nor a request for past rises. That is seed 758.
2. A replica lost its own core, and turned to one that had restarted some 30 ms before. That meter lacked the sums which were sent while it was down, and so had no past rise to give. That is seed 387.

Seed 22089 is a third. Two cores die within 8 ms, and a replica must try the second before the third. By then the rise may be over 650 ms old.

## Fix

The first is fixed: a core covers for no other until it has worked for 650 ms.

The second is fixed: a meter that hears another's new run sends its sums of the last 650 ms again, in the room that newer ones leave. The rule of the greatest makes that harmless.

The third is open, and is reported: the replica says that rates have been lost. It waits a round trip for the dead second core, and needs another for the third, by when the flood is over 650 ms old.
Turning to two cores at once would close it, but would triple the signals of every needless failover.

## Test

`ACoreThatHasJustReturnedHidesNoFloodThatALostStandInTook` and `AStandInThatHasJustRestartedGivesTheFloodsThatPassedWhileItWasDown`, with the mutants `returned_core_covers` and `new_meter_is_not_told`.
Seeds 387 and 758 pass, as did 830 fresh ones. Seed 22089 still fails.

## Cost

When a meter starts, each other one sends about 20,000 sums more.
