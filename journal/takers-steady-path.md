# The steady path of a replica that takes updates

## The problem

`box-400` asks for 16 million deliveries a second, and release 0.10.0 carried 1.3 to 2.1. These are single runs of 8 s on 32 quiet EPYC cores, with `perf` on 40 replicas.

| takers among 400 replicas | deliveries a second | fresh | cores | a taker's tick, µs |
| --- | --- | --- | --- | --- |
| 120 | 4.5 of 4.8 million | 0.59 | 29.9 | 1,520 |
| 160 | 4.7 of 6.4 | 0.13 | 31.5 | 1,280 |
| 400 | 1.3 and 2.1 of 16 | 0.003 | Full | |

A replica that only publishes took 165 µs a tick, which is 6.6 cores for 400. Witnesses and meters took 3, and the switches 3.9 for 120 to 160 takers.
In the first thread of a taker, switching between threads had the most samples. No other function had over a thirteenth. A fifth of all samples lay in the main thread, which starts the node and makes its reads. They were not divided further.

## What was built, and is not in the product

[The patch](takers-steady-path.patch) has it, against commit b4be2a32.

| change | expected gain |
| --- | --- |
| The merge's queue has up to 64 parts, by key. | A read adds one part of at most 32,768 entries. Followed keys and the turns for batches are deleted. [Bins](cold-caches.md#bins-by-key-range) lost 5 to 20% before, where few keys were read. |
| Only each witness's last receipt of a turn is read, and the updates that it saves are fetched ahead. | Half of the receipts, and no wait for memory at each merge. |
| A taker gets trunks. | One train for a batch at the switch, and less padding. |
| Above 3,200 updates a second, a taker has two timed turns in a tick. | In the simulator, with 40 publishers, at most 110 turns in 50 ticks, against 1,046. |

**No gain in processor time has been shown yet.** The only real runs had 8 takers of 400 updates a tick on three cores, beside a full build and its tests. A taker took 0.160 to 0.167 cores before and 0.157 to 0.184 after, and the fresh share ran from 0.06 to 0.96 and from 0.15 to 0.86.
The cores were full, and with 16 replicas each one also meters, so those runs say nothing. Each change still has to be timed by itself on quiet cores.

## What failed

- Built by GCC 12 for release, it crashed in all six [runs](runs/figures-0.11.0.md), in `Ledger::anticipate`. The clang builds did not. A guess, not tested: that loop declares `frame` in its condition and reads it in its step, and GCC may end its life between the two.

- A nap first put off the link's timers too. A dead leaf was noticed later, and two fault tests failed: one replica needed a snapshot, and others were stale.
- Keeping those timers, and ending a nap before answers go stale, was not enough. Frames are dated by the turn that reads them, so silence seems to begin up to 5.5 ms late. A taker behind a leaf therefore naps only on a full host.
  Without a leaf, a dead switch is still noticed up to 5.5 ms later. Dating frames by the kernel's stamp would mend both.

## Not built

- Merging in the ring's order, and calling observers once for a train. In the profile, keeping, finding and proving updates took about a tenth of a taker's tick.
- Publishing from the fast thread. The link's clocks would have to serve two threads.
- `Retained::find` still walks a stream's unsaved updates, and each turn's look at freshness reads one time for each publisher.
