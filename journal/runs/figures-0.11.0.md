# The figures of 0.11.0

Release 0.9.2 (3d622909) and e88e0924, here called 0.11.0, took turns, beginning with 0.9.2. They were release builds, and ran as root on a virtual machine with 32 AMD EPYC cores, Linux 6.18 and no other work.
Its host had other tenants. Nothing after e88e0924 was timed, and neither was the skeleton. Each cell lists every run, in order, and misses of a target are in bold.

**All runs but that of `world-faults` were shortened,** so no switch was killed in `kestrel`, and `continent` and `world` ended before their faults.
No run of the two releases timed out, or had a wrong total, a false fresh answer, a false flag or an excused flood.

Each turn ran these commands, and each turn of 0.11.0 then ran one scenario with a map.

```sh
tallycast bench kestrel.toml --seconds 15
tallycast bench small.toml --seconds 5
taskset -c 0-5 tallycast bench swamped.toml --seconds 12
tallycast bench kestrel-carpet.toml --seconds 8
```

| Each whole turn | 0.9.2 | 0.11.0 |
| --- | --- | --- |
| Seconds | 109, 107, 98 | 193, 129, 147 |
| Seconds that the machine's cores waited for its host | 4.8, 17.6, 5.4 | 123.3, 11.0, 4.0 |

The first turn of 0.11.0 was much disturbed, and it is not known in which of its runs. Release 0.9.2 does not count unreported misses.

## Kestrel's load

| `kestrel` | 0.9.2 | 0.11.0 |
| --- | --- | --- |
| Floods missed, of 180 | 0, 0, 0 | 0, 0, 0 |
| Flag p50, ms | 18.7, 20.3, 18.9 | 19.7, 20.0, 18.7 |
| Flag p99, ms | **20.2, 26.5, 23.4** | **24.4, 28.5, 21.2** |
| Worst flag, ms | 22.2, 27.4, 24.4 | 25.3, 29.5, 24.1 |
| Fresh share | **0.9978, 0.8241, 0.9913** | **0.9342, 0.8853, 0.9955** |
| Read p99, ms | **17, 288, 36** | **130, 267, 24** |
| Apply p99, ms | **26, 61, 32** | **42, 46**, 16 |
| Acknowledgment p99, ms | 30, 60, 40 | 50, 50, 28 |
| Convergence, ms | 430, 492, 413 | 548, 456, 359 |
| Million entries saved a second | 40.1, 40.0, 40.1 | 40.0, 40.0, 40.1 |
| A replica's MiB | 114.7, 115.5, 115.0 | 118.1, 118.9, 118.8 |
| A replica's cores | 0.039, 0.047, 0.039 | 0.045, 0.046, 0.038 |
| Cores of the whole cluster | 25.5, 29.8, 25.4 | 28.4, 29.1, 24.6 |

The medians of 0.11.0 for flags, freshness, reads and cores are worse, but each lies inside the range of 0.9.2. In both releases, the runs that took over 28 cores were in the turns that waited longest for the host.
So these runs neither show a slowdown nor rule out a small one. A replica takes over 3 MiB more than in 0.9.2, as it [did in 0.10.0](figures-0.10.0.md).

| `kestrel-carpet` | 0.9.2 | 0.11.0 |
| --- | --- | --- |
| Floods missed, of 1,590 | **52, 56, 47** | **32**, 0, **17** |
| Misses with no weakness shown in time | | **1**, 0, 0 |
| Flag p50, ms | 251, 135, 150 | 76, 69, 73 |
| Flag p99, ms | **252, 170, 152** | **242, 73, 80** |
| Worst of the flags that were raised, ms | **252, 553, 725** | **672, 255, 730** |
| Fresh share | **0.45, 0.37, 0.46** | **0.41, 0.64, 0.49** |
| Acknowledgment p99, s | 4.9, 5.8, 3.0 | 2.2, 0.5, 1.2 |
| A tick's lateness, p99, ms | 1,561, 3,057, 427 | 56, 16, 32 |
| Drain, s | **1.7, 4.2, 2.2** | 0, 0, 0 |
| Convergence, s | **1.3**, 0.4, **1.2** | **7.7**, 0.8, **4.7** |
| Million entries saved a second | 30.7, 28.2, 32.8 | 35.4, 42.1, 38.5 |
| A replica's MiB | **171, 197, 216** | 139, 135, 133 |
| Cores of the whole cluster | 30.0, 31.5, 30.2 | 30.8, 30.1, 30.0 |

The eight seconds hold one carpet. Release 0.11.0 misses fewer floods and flags the median one in half the time, but **it still missed floods in two runs of three,** one of them in the quietest turn. In those two, its totals converged much later than any of 0.9.2.

## A spray on six cores

| `swamped` | 0.9.2 | 0.11.0 |
| --- | --- | --- |
| Floods missed, of 142 | **103, 103, 4** | 0, 0, 0 |
| Flag p99 of those that were raised, ms | 16, 16, **703** | **43**, 23, 23 |
| Worst of the flags that were raised, ms | 16, 16, **708** | **56**, 24, 26 |
| Fresh share | 0.33, 0.33, 0.57 | 0.62, 0.59, 0.61 |
| Acknowledgment p99, s | 10.3, 12.1, 5.4 | 4.9, 4.9, 4.9 |
| A tick's lateness, p99, ms | 6,180, 7,401, 437 | 2.1, 0.6, 0.5 |
| Drain, s | **7.3, 8.9**, 2.1 | 1.9, 1.3, 1.7 |
| Million entries saved a second | 3.0, 3.2, 7.2 | 8.5, 9.0, 11.0 |
| A replica's MiB | **377, 385, 336** | 143, 140, 137 |
| Cores of the whole cluster | 5.4, 5.7, 4.1 | 3.8, 3.9, 3.8 |

The last two runs of 0.11.0 met every expectation.

## A small cluster

With 24 replicas, 0.9.2 chooses updates and no aggregators, and 0.11.0 chooses aggregators and sums.

| `small` | 0.9.2 | 0.11.0 |
| --- | --- | --- |
| Floods missed, of 51 | 0, 0, 0 | 0, 0, 0 |
| Flag p99, ms | 16.4, 16.4, 16.4 | 16.6, 16.4, 16.4 |
| Fresh share | **0.9986**, 1, 0.9998 | 1, 1, 1 |
| Read p99, ms | 2.9, 2.8, 2.2 | 1.0, 1.0, 1.0 |
| Acknowledgment p99, ms | 9.3, 8.6, 8.3 | 20.1, 20.1, 20.1 |
| Convergence, ms | 5, 5, 5 | 314, 301, 311 |
| A replica's MiB | 133, 132, 132 | 106, 105, 106 |
| Cores of the whole cluster | **9.6, 9.8, 9.1** | 3.4, 3.3, 3.1 |

Every run of 0.11.0 met every expectation. It takes a third of the cores, and pays with later acknowledgments and convergence.

## Maps

Each ran once, on 0.11.0. All three filled the machine, so they show its overload more than the cost of distance. The misses were not traced, so it is not known whether overload, the host or the faults caused those of `world-faults`.

| | `world-faults`, whole | `continent`, 8 s | `world`, 8 s |
| --- | --- | --- | --- |
| Turn | First, the disturbed one | Second | Third |
| Floods missed | **148 of 766** | 0 of 123 | **51 of 146** |
| Misses with no weakness shown in time | 0 | 0 | **16** |
| Flag p50, p99 and worst, ms | 157, 626, 716 | 76, **255, 283** | 211, 737, 737 |
| The same, less the time of light, ms | 12, **512, 676** | 59, **244**, 268 | 65, **677, 677** |
| Flag p99 in the flood's region, ms | 237 | 253 | **355** |
| Fresh share | 0 | 0.001 | 0 |
| Acknowledgment p50 and p99, s | 0.2, 8.8 | 0.3, **3.4** | 4.1, **8.4** |
| Age of a replica's own totals, p99, s | 40 | **6.7** | **6.2** |
| A tick's lateness, p99, ms | 19 | 69 | 349 |
| Convergence, s | **5.8** | **6.4** | **16.3** |
| Longest catch-up, s | **24** | | |
| Million entries saved a second | 18.5 | 28.3 | 13.7 |
| Long-haul Mbit/s | 5,304 | 3,791 | 5,165 |
| A replica's MiB | 236 | 122 | 122 |
| Cores of switches, and of aggregators | 7.8, 4.8 | 6.4, 7.1 | 9.8, 7.7 |
| Cores of the whole cluster | 30.5 | 32.0 | 31.9 |

In [single runs of 10 s](figures-0.10.0.md#overload-and-distance) on another machine, 0.10.0 had a flag p99 of 577 ms in `continent`, and missed every flood in `world`.

## Earlier single runs on a disturbed host

These are of b4be2a32, on a host for which the machine waited a lot. Each ran once.

| Cores of the whole cluster in `small`, 3 s | no aggregators | three aggregators and sums | three aggregators and updates |
| --- | --- | --- | --- |
| 24 replicas | 9.9 | 4.1 | 6.7 |
| 8 replicas | 2.7 | 1.8 | 3.1 |

With 24 replicas, the flag p99 was 16.7, 19.3 and 16.7 ms.

In 8 s of `continent`, none of 123 floods was missed, and the flag p99 was **620 ms.** It carried 26 million entries a second, and the switches took 6.1 cores and the aggregators 7.9.
In 8 s of `kestrel`, the flag p99 was **29 ms** and the fresh share **0.86,** on 28.5 cores. **`kestrel-carpet` and `world-faults` did not end within 100 s.**

## Every update to every replica

Commit 7114810d, on the branch `takers`, changes how a replica takes updates, and is not in this release. It took turns with its base, b4be2a32, on another machine of the same kind.
Each turn ran `box-400` with `subscribers = 120` for 6 s, and then `box-400` itself for 4 s. The machine waited 1.5, 1.7 and 1.9 s for its host in the base's turns.

**The branch gave no figures, because all six of its runs failed within 3 s.** In three more runs with 120 subscribers, 116, 119 and 120 processes ended with a segmentation fault.
The one stack that was read from each run ended in `ReplicaMachine::anticipate`, called from `Loop::deliver`. That function calls `Ledger::anticipate`, whose loop the branch rewrote. The cause was not found, and only the release build with GCC was tried.

The base had no wrong total, false fresh answer, false flag or excused flood.

| b4be2a32 | 120 subscribers | 400 subscribers |
| --- | --- | --- |
| Floods missed | 0, 0, 0 of 64 | 0, 0, 0 of 38 |
| Flag p99, ms | 17.5, 18.5, 17.5 | 20.3, 18.9, 18.7 |
| Million deliveries a second | 4.80, 4.72, 4.75 | **2.06, 2.18, 2.23** |
| Fresh share | **0.96, 0.86, 0.90** | **0.006, 0.004, 0.003** |
| Apply p99, ms | 27, 58, 40 | 5,293, 5,135, 5,052 |
| Acknowledgment p99, ms | **24, 43, 34** | **5,178, 5,080, 4,995** |
| A subscriber's wake-ups a tick | 6.5, 6.1, 6.3 | 1.8, 2.2, 2.1 |
| A subscriber's cores | 0.143, 0.147, 0.147 | 0.047, 0.057, 0.059 |
| Cores of switches | 3.9, 4.0, 4.0 | 10.8, 6.0, 5.1 |
| Cores of the whole cluster, as reported | 28.2, 29.1, 28.9 | 32.4, 32.3, 32.2 |
