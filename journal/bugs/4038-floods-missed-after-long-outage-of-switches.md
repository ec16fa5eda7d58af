# 4038. Floods are missed after a long outage of the switches

Status: partly fixed

## Found by

A run of `tallycast bench` on 32 slow cores, by a model, with a workload that overloaded them.

## How it showed

After a long outage of both switches, in which many replicas restarted, floods were missed later than the 200 ms that P8 allows. Flags still took 0.7 s twelve seconds after it. The machine was two thirds busy on average.

## Cause

It is not known. A run with 40 replicas on four cores, an outage of 6 s and 20 restarts missed nothing. One suspect is that a fast thread gives up real time for 10 s behind a queue. The trial in [bug 4021](4021-full-machine-misses-floods.md) showed that such a thread can then wait 13 s for a core.

## Fix

A thread that has given way, and whose tick is then over 300 ms late, keeps real time for the next 10 s.

## Test

`FleetRules.AReplicaThatStarvesWithoutRealTimeTakesItBackForAWhile`. The change was not measured on real processes.
No test shows the missed floods, since they have not been reproduced.

## Cost

After a pause of its host, such a thread can hold up a tunnel for those 10 s.

## Later

`outage` with 50 replicas on six cores, and both switches gone for 20 s, missed no flood, and its worst flag took 17 ms. It had no restarts, so this is still not reproduced.
