# The figures of 0.14.0

Version 0.13.0 was compared twice with commits on the way to 0.14.0. The [first comparison](#the-first-comparison-on-a-disturbed-host) fell on a badly disturbed host, so `kestrel` and `dense-100` were [run again](#the-second-comparison-on-a-quieter-host).

## What the two show together

- **On the quieter host the two versions were close.** In all six turns both saved their whole load, and neither had a missed flood, a wrong total, a false fresh answer or a false flag.
- **No run of either version met all of its `[expect]`,** in either comparison. Even on the quieter host, `kestrel` always missed its fresh share and read p99, and `dense-100` its fresh share and apply p99. One `kestrel` of the six, the newer commit's last, met the flag p99 of 20 ms.
- **`kestrel` shows no gain or loss of speed.** The newer commit's medians of flag, read and apply times and of freshness are a little better, but lie within the older one's ranges. The waiting again fell from each turn to the next, which favours the newer commit. Its replicas took about 2 MiB more.
- **`dense-100` was slightly less fresh in the newer commit:** 0.983 to 0.985, against 0.986 to 0.989. The p99 age of its own totals was 20 to 26 ms, against 19 to 20. The ranges do not overlap, but there are only three runs of each.
- **Both versions missed floods on the disturbed host, some of them unreported:** 13 in the newer commit, and 56 in the older. That did not recur on the quieter host, so those misses are still unexplained, and nothing here shows that they are fixed.
- `box-400` was not run again, and stays unsettled.

## The second comparison, on a quieter host

Commit 03ff59f0, of version 0.13.0, and fa0b7882 took turns, three each, beginning with the older and with no warm-up. Later commits were not timed.
They were release builds, on a fresh virtual machine with 32 AMD EPYC cores that ran nothing else. Each commit was judged by its own benchmark. Each cell lists every run, in order.

```sh
./dev build release tallycast
build/release/tallycast bench scenarios/kestrel.toml --json
build/release/tallycast bench scenarios/dense-100.toml --json --seconds 8
```

Stolen seconds are those that the machine's cores waited for its host, summed over the cores.

| | 03ff59f0 | fa0b7882 |
| --- | --- | --- |
| A turn's seconds | 138, 121, 117 | 121, 116, 118 |
| Stolen seconds | 42.5, 9.3, 0.9 | 17.3, 1.4, 0.5 |
| Their share of the cores' time | 0.96%, 0.24%, 0.02% | 0.45%, 0.04%, 0.01% |

### `kestrel`, again

| | 03ff59f0 | fa0b7882 |
| --- | --- | --- |
| Stolen seconds | 42, 9, 1 | 17, 1, 0 |
| Wrong totals | 0, 0, 0 | 0, 0, 0 |
| Totals still short | 0, 0, 0 | 0, 0, 0 |
| False fresh answers | 0, 0, 0 | 0, 0, 0 |
| Floods missed, of 762 | 0, 0, 0 | 0, 0, 0 |
| Floods excused | 0, 0, 0 | 0, 0, 0 |
| Unreported misses | 0, 0, 0 | 0, 0, 0 |
| False flags | 0, 0, 0 | 0, 0, 0 |
| Flag p50, ms | 19.2, 18.8, 18.6 | 19.0, 18.6, 18.5 |
| Flag p99, ms | **24.7, 22.3, 20.4** | **22.5, 20.9**, 19.8 |
| Worst flag, ms | 33.9, 24.6, 23.5 | 28.7, 26.3, 23.1 |
| Million entries saved a second, of 40 | 40.0, 40.1, 40.1 | 40.1, 40.1, 40.1 |
| Deliveries a second | 0, 0, 0 | 0, 0, 0 |
| Fresh share | **0.9689, 0.9942, 0.9958** | **0.9817, 0.9968, 0.9986** |
| Read p99, ms | **101, 26, 21** | **67, 20, 13** |
| Apply p99, ms | **31.8, 26.7**, 16.8 | **28.6**, 19.95, 15.4 |
| Age of own totals, p99, s | 1.97, 1.90, 1.89 | 1.96, 1.89, 1.89 |
| Convergence, ms | 705, 335, 385 | 393, 390, 345 |
| A replica's MiB | 124.8, 124.2, 125.2 | 127.1, 126.8, 126.5 |
| Cores | 26.8, 25.3, 24.8 | 26.1, 24.8, 24.1 |

Figures in bold, here and in the next table, missed the scenario's `[expect]`.

### `dense-100`, for 8 s, again

| | 03ff59f0 | fa0b7882 |
| --- | --- | --- |
| Stolen seconds | 0, 0, 0 | 0, 0, 0 |
| Wrong totals | 0, 0, 0 | 0, 0, 0 |
| Totals still short | 0, 0, 0 | 0, 0, 0 |
| False fresh answers | 0, 0, 0 | 0, 0, 0 |
| Floods missed, of 90 | 0, 0, 0 | 0, 0, 0 |
| Floods excused | 0, 0, 0 | 0, 0, 0 |
| Unreported misses | 0, 0, 0 | 0, 0, 0 |
| False flags | 0, 0, 0 | 0, 0, 0 |
| Flag p50, ms | 16.8, 16.8, 16.8 | 16.7, 16.7, 16.7 |
| Flag p99, which is also the worst, ms | 17.4, 18.7, 17.2 | 17.3, 17.9, 17.3 |
| Million entries saved a second, of 10 | 9.99, 9.99, 10.00 | 10.00, 9.99, 9.99 |
| Million deliveries a second | 3.68, 3.68, 3.68 | 3.68, 3.68, 3.68 |
| Fresh share | **0.9861, 0.9862, 0.9888** | **0.9848, 0.9832, 0.9848** |
| Read p99, ms | 7.0, 7.0, 6.2 | 7.0, 7.0, 6.7 |
| Apply p99, ms | **27.2, 26.7, 25.4** | **25.5, 26.5, 26.3** |
| Age of own totals, p99, ms | 19.0, 19.4, 19.9 | 25.4, 26.1, 20.03 |
| Convergence, ms | 16, 15, 13 | 14, 15, 14 |
| A replica's MiB | 134.3, 134.8, 134.4 | 134.9, 135.2, 134.9 |
| Cores | 21.1, 20.8, 20.2 | 20.7, 20.8, 20.4 |

## The first comparison, on a disturbed host

Commit 03ff59f0, of version 0.13.0, and f228599e, on the way to 0.14.0, took turns, three each, beginning with the older and with no warm-up.
They were release builds, on a virtual machine with 32 AMD EPYC cores that ran nothing else. Each cell lists every run, in order.

**The machine's host was badly disturbed, so these runs do not show whether speed or freshness has changed.** The cores waited for it for 372 to 2,336 s in a turn, against 5 to 32 s in the [turns of the last release](figures-0.13.0.md#the-release-on-fc357ed1).
The waiting fell from each turn to the next, which favours the newer commit. No run met its `[expect]`.

### What these runs showed alone

- **`kestrel` is not settled.** In its least disturbed run the newer commit saved its whole load and missed no flood, with a flag p99 of 30 ms, where 20 is expected. In the other two it missed 473 and 258 floods of 762, and **13 misses were unreported.** The older commit missed 759, 9 and 0, with 56 unreported, and never saved its whole load.
- **`dense-100` is not settled.** The newer commit was 0.38, 0.54 and 0.96 fresh, and the older 0.20, 0.56 and 0.18. On a quiet host, runs for the last release were 0.91 to 0.98 fresh. The older commit gave [false fresh answers](../bugs/14701-fresh-while-a-switch-stands-still.md) in two runs, and the newer in none.
- **`box-400` had totals that were behind, and none that was judged wrong.** In the newer commit's three runs no replica failed the checksum under its own vector. No run of either commit came to rest, so it was not seen whether the replicas of [14702](../bugs/14702-overloaded-takers-end-with-wrong-totals.md) catch up.
- No run had a wrong total or a false flag.

Each commit was judged by its own benchmark. The newer one is stricter about unreported misses, since a weakness is no excuse while the node still promises to flag a flood of that size. It also waits until the totals hold all that was saved.
Its checksum leaves out a replica that applies an update between giving its vector and being compared, and the report does not say how many did.

### The commands

```sh
./dev build release tallycast
build/release/tallycast bench scenarios/kestrel.toml --json
build/release/tallycast bench scenarios/dense-100.toml --json --seconds 8
build/release/tallycast bench scenarios/box-400.toml --json
```

Stolen seconds are those that the machine's cores waited for its host, summed over the cores. A scenario's include its start and its judging.

| | 03ff59f0 | f228599e |
| --- | --- | --- |
| A turn's seconds | 315, 270, 206 | 312, 241, 215 |
| Stolen seconds | 2,336, 1,264, 417 | 1,799, 778, 372 |
| Their share of the cores' time | 23%, 15%, 6% | 18%, 10%, 5% |

### `kestrel`

| | 03ff59f0 | f228599e |
| --- | --- | --- |
| Stolen seconds | 1,364, 935, 295 | 1,433, 664, 275 |
| Wrong totals | 0, 0, 0 | 0, 0, 0 |
| Million totals still short | 172, 0, 0 | 0, 0, 0 |
| False fresh answers | 0, 0, 0 | 0, 0, 0 |
| Floods missed, of 762 | 759, 9, 0 | 473, 258, 0 |
| Unreported misses | 56, 0, 0 | 0, 13, 0 |
| False flags | 0, 0, 0 | 0, 0, 0 |
| Flag p50, ms | 34, 59, 22 | 184, 22, 20 |
| Flag p99, ms | 37, 435, 204 | 727, 181, 30 |
| Worst flag that was raised, ms | 37, 627, 436 | 742, 566, 35 |
| Million entries saved a second, of 40 | 24.9, 24.1, 36.6 | 23.5, 33.9, 40.0 |
| Deliveries a second | 0, 0, 0 | 0, 0, 0 |
| Fresh share | 0.21, 0.08, 0.60 | 0.14, 0.40, 0.86 |
| Read p99, s | 14.9, 8.7, 5.5 | 9.3, 5.8, 0.38 |
| Apply p99, s | 23.2, 10.3, 5.8 | 23.6, 7.5, 0.058 |
| Age of own totals, p99, s | 34.5, 35.1, 10.9 | 33.7, 22.7, 2.9 |
| Convergence, s | Not seen, 12.0, 2.1 | 0.43, 6.9, 0.53 |
| A replica's MiB | 237, 179, 157 | 202, 243, 138 |
| Cores | 27.4, 28.4, 29.0 | 28.0, 30.0, 29.3 |

The older commit's first run did not come to rest, and one replica did not get all of its counts. Its flag times leave out the 759 missed floods. The details of the unreported misses were not kept.

### `dense-100`, for 8 s

| | 03ff59f0 | f228599e |
| --- | --- | --- |
| Stolen seconds | 236, 89, 68 | 74, 73, 16 |
| Wrong totals | 0, 0, 0 | 0, 0, 0 |
| Totals still short | 0, 0, 0 | 0, 0, 0 |
| False fresh answers | 0, 1, 6 | 0, 0, 0 |
| Floods missed, of 90 | 0, 0, 0 | 0, 0, 0 |
| Unreported misses | 0, 0, 0 | 0, 0, 0 |
| False flags | 0, 0, 0 | 0, 0, 0 |
| Flag p50, ms | 97, 32, 25 | 21, 20, 18 |
| Flag p99, which is also the worst, ms | 301, 150, 43 | 91, 69, 22 |
| Million entries saved a second, of 10 | 4.3, 8.9, 8.3 | 8.2, 8.8, 9.97 |
| Million deliveries a second | 1.3, 3.1, 2.7 | 2.7, 3.0, 3.7 |
| Fresh share | 0.20, 0.56, 0.18 | 0.38, 0.54, 0.96 |
| Read p99, ms | 1,307, 43, 49 | 244, 61, 12 |
| Apply p99, s | 10.8, 1.2, 2.1 | 1.7, 2.6, 0.036 |
| Age of own totals, p99, ms | 4,511, 175, 216 | 1,232, 323, 36 |
| Convergence, ms | 495, 16, 9 | 12, 15, 14 |
| A replica's MiB | 136, 137, 135 | 137, 136, 136 |
| Cores | 22.7, 24.0, 24.0 | 25.1, 25.0, 23.4 |

Two of the false answers were kept. Each lacked an update that had long been stamped, and that was applied 27 or 10 ms after the answer.

### `box-400`

| | 03ff59f0 | f228599e |
| --- | --- | --- |
| Stolen seconds | 735, 240, 54 | 293, 41, 81 |
| Wrong totals | 0, 0, 0 | 0, 0, 0 |
| Million totals still short | 654, 40, 0 | 233, 35, 3.9 |
| Replicas that the judge listed for their totals | 400, 22, 0 | 126, 18, 2 |
| False fresh answers | 0, 0, 0 | 0, 0, 0 |
| Floods missed, of 245 | 25, 0, 0 | 30, 0, 0 |
| Unreported misses | 0, 0, 0 | 0, 0, 0 |
| False flags | 0, 0, 0 | 0, 0, 0 |
| Flag p50, ms | 24, 31, 18 | 32, 18, 18 |
| Flag p99, ms | 639, 573, 20 | 670, 20, 53 |
| Worst flag that was raised, ms | 716, 729, 24 | 747, 22, 76 |
| Million entries saved a second, of 2.56 | 0.91, 0.77, 1.35 | 0.70, 1.29, 1.32 |
| Million deliveries a second, of 16 | 0.58, 1.05, 1.97 | 0.57, 1.81, 2.84 |
| Fresh share | 0, 0.002, 0.009 | 0, 0.008, 0.076 |
| Read p99, s | 1.8, 4.3, 0.13 | 3.0, 0.13, 2.0 |
| Apply p99, s | 26, 31, 24 | 34, 26, 22 |
| Acknowledgment p99, s | 21, 26, 18 | 29, 20, 18 |
| Age of own totals, p99, s | 18.6, 16.1, 15.0 | 18.7, 15.0, 16.6 |
| Convergence | Not seen in any | Not seen in any |
| A replica's MiB | 156, 148, 165 | 145, 166, 171 |
| Cores | 28.4, 28.0, 31.7 | 26.3, 31.6, 30.7 |

In the older commit's first run, 16 replicas did not get all of their counts. Its third was stopped before it came to rest, though no total was short.
The newer commit's third run ended with two replicas that were short in 1.95 and 1.97 million keys. That is the size of the differences in 14702, and here they were judged to be behind, and not wrong.
