# 1042. With sFlow at two replicas, a restart or pause of one raised a false alert (also 1146 and 1150)

Status: partly fixed

## Found by

The outside checks of clients and inputs in 0.5.0, and of connectors, each run by a model.

## How it showed

At 0.7 of the limit, 6 of 6 restarts alerted. After a pause of 15 s, the totals also had 13 to 14 s of the traffic twice, and with no actor both counted for good. Nobody was banned.

## Cause

The returning replica counted at once, its socket's backlog included, and the other stood back only after both had called an actor.

## Fix

A replica's turn at a shared exporter lasts only while an actor keeps answering, and its folder notes which exporters are shared. After a start or a pause, their samples enter no rate until the actor says
that the other has stood back, or for 3 s. `sflow_shared` reports that. The backlog of a pause is left to a twin that was running when the pause began. While no actor answers, a replica stands back for as long as the holder runs.

Both replicas still count in two cases. One lasts about a second, when a router first sends to both or a replica starts on an empty folder. The other lasts while the holder gets samples and is cut off from the other's actor,
or the other has started and no actor has answered it yet.

## Test

`SharedExporter.*` in `twins_test.cpp`, and `test_twins_slow.py`. Each has a test of what is left, which is expected to fail. The first script raised no alert in 3 restarts, and the second counted 0.4 s twice.

## Cost

A replica with a shared exporter is `blind` for about a second after a start or pause, or once for 3 s if its twin is gone. If both are paused together, neither counts its backlog, where both did.

## Tried

What is left was tried only on paper. Doubting every unknown exporter would hide the first second of its floods in every cluster with two collectors. A replica that is cut off cannot tell that from the death of its twin and
the actors, when it must count.
