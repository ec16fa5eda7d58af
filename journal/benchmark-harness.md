# Keeping the benchmark out of its own figures

## The problem

With 400 replicas on 32 cores each process has about 0.06 of a core, and its CPU and memory are themselves results. The
load, the reads and the recording all have to live inside that process, and some of it must survive SIGKILL.

## Choices

The alternatives in this table were reasoned about, not measured.

| need | chosen | against |
| --- | --- | --- |
| Load | Ticks drawn ahead, added from `on_tick` on the replica's own thread | A traffic thread adds 40,000 wake-ups a second over the cluster, and its phase against the tick adds up to 10 ms that is not the system's. |
| Where ticks wait | A file in memory, read with one `pread` a tick | Mapping it counts every page touched as resident: 16 MB for a mean replica of `kestrel-sample`, and ten times that for the first. A file on disk would be written back while the witnesses call fsync. |
| Reads | The otherwise idle main thread, on a timer, through the public call | Reading in `on_turn` costs no wake-up, but always lands just after a merge, when an answer is at its freshest, and never meets the lock. |
| Apply times | A random sample of (update, time), joined afterwards with the publisher's schedule | A histogram at the subscriber knows only when a tick was cut, so it would hide a publisher that is late. |
| Convergence | The last change to any subscriber's totals, given that they end up right | Polling 400 digests of 2 million keys disturbs what it times. |
| Which switch fails | Each in turn, from the one in use | A random draw hits the idle switch half of the time, and tests nothing. |

What is left on the merge path is three stores, a countdown and a comparison for each update. Its share of a replica's CPU has not
been measured: the one profile taken had too few samples. It is included in `replica_cores`.

## Several machines

Each host is started by its user and derives its part from the scenario, so no host can make another do anything: the
link carries plain measurements. Times use the offset measured before the run. Correcting for drift afterwards was
considered and left out, because floods start by each host's own clock, so the drift would stay in the flag times
anyway. It is added to the stated error instead.

On one machine all hosts share a clock, so a sign error in the offset would pass every test. One run therefore put the second
host in a time namespace 123,456 s ahead. The offset was found to within 0.001 ms, against a stated error of 0.024 ms, and the run passed.
