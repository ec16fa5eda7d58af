# 4021. A full machine misses floods

Status: partly fixed

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

A full machine misses floods: 81 in `backbone`.

## Tried

With 160 replicas on four cores, threads in real time left ordinary ones almost nothing. In a trial, a fast thread whose ticks had been 10 ms late for 200 ms became an ordinary one. 92 did so, and the other 71 starved them: ticks were 13 s late, and all 77 floods were missed. Without the trial none was missed, and the worst flag took 251 ms. It was not kept.

`backbone` with 90 replicas on four cores missed nothing, with flags of up to 625 ms. Of two runs of the release with 160 replicas and no delay, one missed 103 of 116 floods and the other none. That was not traced.

## Test

No test shows it. It takes some 160 replicas on four cores, and then shows only in some runs.

## Later

On six cores that carry 80 replicas, runs with 100 to 150 missed no flood, and the worst flag took 67 ms at 150. A full host now [says so](../sieve.md#past-the-capacity), which `SprayRules.AReplicaWhoseTicksKeepEndingLateNamesItsOwnHostFirst` shows. The run with 160 replicas on four cores was not repeated.

`kestrel-200` on eight cores, which carry about 170 of its replicas, missed nothing and saved all, with a worst flag of 23 ms. Five seconds of `backbone` missed nothing. Each is [one run](../fresh-memory.md#at-full-size).
