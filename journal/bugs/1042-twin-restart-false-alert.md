# 1042. With sFlow at two replicas, a restart or pause of one raised a false alert (also 1146 and 1150)

Status: fixed

Release 0.7.0 ended it at its root: see [stating-sflow](../stating-sflow.md#owners). The rest describes earlier releases.

## Found by

The outside checks of clients and inputs in 0.5.0, and of connectors, each run by a model.

## How it showed

At 0.7 of the limit, 6 of 6 restarts alerted. After a pause of 15 s, the totals also had 13 to 14 s of the traffic twice, and with no actor both counted for good. Nobody was banned.

## Cause

The returning replica counted at once, its socket's backlog included, and the other stood back only after both had called an actor.

## Fix

A replica's turn at a shared exporter lasts only while an actor keeps answering, and its folder notes which exporters are shared. After a start or a pause, their samples enter no rate until the actor says
that the other has stood back, or for 3 s. `sflow_shared` reports that. The backlog of a pause is left to a twin that was running when the pause began. While no actor answers, a replica stands back for as long as the holder runs.

A replica that starts on an empty folder, where another takes sFlow too, treats as shared every exporter that it hears in its first 1.25 s.

Both replicas still count in two cases. One lasts about a second, when a router first sends to both, or has begun to since the replica's folder was last written. The other lasts while the holder gets samples and is cut off from the other's actor,
or the other has started and no actor has answered it yet.

## Test

`SharedExporter.*` in `twins_test.cpp`, and `test_twins_slow.py`. The first has a test of the cut-off holder, which is expected to fail. `test_nor_does_a_start_on_an_empty_folder` failed 6 of 9 runs without its fix, and none of 11 with it. The first script raised no alert in 3 restarts, and the second counted 0.4 s twice.

## Cost

A replica with a shared exporter is `blind` for about a second after a start or pause, or once for 3 s if its twin is gone. After a start on an empty folder, so is one whose exporters were already sending, shared or not. If both are paused together, neither counts its backlog, where both did.

## Tried

Doubting every new exporter was built and run. The test of an empty folder passed, but a flood of 3 times the limit, 2 s after a lone router began, failed the set-up of the script for 74, which needs its flag, so it was undone. It also leaves the totals doubled.
Doubting it wherever the cluster file gives sFlow to several replicas has that cost there, so it is done only after a start on an empty folder. Not tried: sending prints in the signals, which changes the wire. That first second is not reported.

No fix is possible for a holder that is cut off from its twin and the actors. It gets the same inputs as if they had died, when it must count. The twin gets the same inputs as if the holder had died, when the twin must count.
So both count, and the holder now reports `sflow_shared` until an actor answers, where it fell silent after 3 s. See `SharedExporter.AHolderThatIsCutOffFromTheActorsSaysSoUntilOneAnswers`.

At a load of about 68 on 32 cores, `test_nor_does_a_pause` raised its false alert in 1 of 4 runs of 0.5.0, and in 1 of 5 with that report. See [2301](2301-starved-twins-both-count.md).
