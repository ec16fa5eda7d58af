# A spray is sieved, and only its heavy keys are sorted

## The problem

`swamped` brings 160 million entries a second to six cores. Release 0.10.0 missed 77 of 116 floods in a run of 10 s, took 11.8 s to drain, and 384 MiB a replica.
A tick sorted all of its adds before it signalled any. A late tick had more of them, and past 524,288 they went through an adder's slow table, so the next was later still.
The threads in real time then filled every core, and the monitors that should have said so got none.

**All figures here are single runs on a machine whose other 26 cores were busy with builds,** which makes memory and cores about twice as slow. Unless it says otherwise, the hot files were built by GCC at -O3 and the rest by clang.

## Options for finding the heavy keys

| option | verdict |
| --- | --- |
| Let the held table's cell say what a key had in this tick. | Not built. A cell of 4 bytes has no room for that, and its sum since the last drain only grows. |
| One pass: keep an add once its bucket has passed a level. | Not built. A flood of small packets would lose up to that level in every tick, which under a spray of large packets is a quarter of its share (by estimate). |
| Part the tick by key, and sum each part exactly. | The parting alone took 1.4 ns an entry in a trial, and made the adds to the held table no cheaper than a longer prefetch. |
| **Two passes over a buffer of at most 100,000 adds: weigh the buckets, then keep the fullest.** | Kept. A key is whole or absent in each round, and the levels of the rounds add up in the cut. |

A tick is thinned only if it fills that buffer, or if its counts would be held back anyway. So a healthy tick is not.

## What each change gained

These are `swamped` for 12 s on six cores. The costs are from a profile of 2 s of the spray.

| change | ns an entry, before and after | floods missed | flag p99, ms | share of the cores in fast threads |
| --- | --- | --- | --- | --- |
| The sieve, with no vector code | | 0 | 125 | 89% |
| The level comes from a sample of 4,096 buckets, and GCC builds the hot files. | 3.7, and under 0.3 | 0 | 25 | 81%, with the next row |
| The held table is fetched 128 adds ahead, and not 24. | 9.6, 5.0. Alone in a loop, 5.0 and 2.3. | | | |
| `Adder::add` no longer passes its counts through the stack. | 7.5, 4.3 | 0 | 23 | 80% |
| The light adds are parted from the heavy before any is held, and opened with vectors. The held table had pushed the buckets out of the cache. | 7.5, 4.5 | 0 | 22 | 74% |

The last run drained in 1.0 s, with 163 MiB a replica. The benchmark's own feeder, with its reads and its calls of `Adder::add`, is about 6.5 of the 28 ns that a fast thread takes for an entry. The sieve is 5.4, and the held table 5.6.

A whole run of the finished code missed none of 245 floods, with a p99 of 25 ms, and drained in 0.5 s. **Its worst flag took 102 ms,** when one tick of one replica was 100 ms late. That was not traced. The next took 32 ms.
Copies of `spray`, `low-limit`, `stall`, `outage` and `choked` with 36 to 64 replicas missed none either, and their worst flags took 17 to 27 ms. None was run at its whole size.

`tick_benchmark` took 20.4 to 25.0 µs for a healthy tick before, and 21.6 to 23.7 after, in four alternate runs.

## What went wrong

- With one hash for all rounds, light keys that were kept together outweighed the others in the next round too, so what was kept grew without end. Each round now has its own salt.
- A word has room for 255 marks. A late tick has more, and all of its later adds took the slow way. A round now starts the count again.
- The rule that a [heavy tick gives way](spray-gives-way.md) went by the entries left after thinning, and so never held. Its test caught that.

## Past the capacity

These are the same spray on three cores, and a shorter one on two. The benchmark's feeder brings its whole backlog in one call, so floods of every size are late alike.

| | three cores: missed of 142, and of those unreported | two cores: the same, of 77 |
| --- | --- | --- |
| The sieve, before the last row above | 100, 100 | |
| All of the above. A long tick answers for the status, says `overloaded`, and yields. | 46, 26 | |
| Ticks that are over 100 ms late rest together. | 25, 9 | |
| All ticks that have waited for a core rest together, and the alerts are kept off the fast thread. | 0, 0 of 77 | 60 to 65, 45 to 51 |
| A backlog that is too old for any rate is not weighed, and the benchmark also records `stalled`. | 39, 0 | 67, 3. An earlier run had 69, 0. |

The machine's speed varied between these runs by about as much as the rows differ, so only the unreported misses show much. Until all ticks rested, reports came once a second, when the kernel took the cores from real time.
The first rests failed because the ticks that were still on time took them.

On two cores the monitors still get too little time, probably because a report needs the lock of a first thread that is itself starved. A nice value of -19 for the monitor brought more reports, and 46 unreported misses in place of 51. It was not kept.
The node's metrics then say `stalled`, which the benchmark had not recorded. **So that far past its capacity a replica says that it is blind and that its host is the cause, but `/v1/status` can take seconds.**

## Other attacks

| attack, on the six cores | result |
| --- | --- |
| The spray under a limit for hosts | 67 of 116 floods missed, and 42 unreported. With the scan sieved before keys are lent, 11 and none. With a stall in the benchmark's own call removed, none, but the worst flag took 315 ms. |
| 200,000 keys a tick for 0.2 s in every 0.5 | None missed. The worst flag took 90 ms. |
| The deaths of a switch, an aggregator and a witness during the spray | None missed. The worst flag took 28 ms. |

## A host with too many replicas

Six cores carry about 80 replicas of `kestrel-200`. Merged entries count once, so the share understates what is saved.

| replicas | share of the entries saved | floods missed |
| --- | --- | --- |
| 100 and 110, release 0.10.0 | 0.93 and 0.91 | 0 |
| 100 | 0.99 | 0, with a worst flag of 69 ms |
| 130 | 0.81, 0.59 | 0 |
| 130, with the replicas' first threads at a nice value of 15 | 0.60 | 0 |
| 130, with the witnesses in real time without bound | 0.98 | 0, with a worst flag of 85 ms |
| 140 and 150 | 0.41 and 0.12 | 0 |

At 140 the credit had already made updates a third as frequent, and the held table took 5% of the cores. So no rule that skips updates was built. What starves is the witnesses, which get [real time](prompt-witnesses.md) only on hosts of eight cores or more.
Giving it to them on a smaller host would take it from a spray's ticks, and no priority lies between theirs and an ordinary thread's.

## No allocation in a steady tick

A fast thread of the benchmark allocated about four times a tick, and 45 times under a spray. Frames now have room for any update, the send window's queues keep their memory, and so do Hellos and manifests.
`Allocations` in `tests/unit/heap` counts that. Still allocating are a status, a report of rates, a publish, a repair, and once a second the mark and the probe of a path. In the program those take [no lock](real-time-heap.md).
