# The figures of 0.10.0

Release 0.9.2 (3d622909) and d2a5bc90, here called 0.10.0, were built with `./dev build` and took turns, beginning with 0.9.2. They ran as root on a virtual machine with 32 AMD EPYC cores and no other work.
Nothing after d2a5bc90 was timed, and the skeleton was not run. Each cell lists every run, in order, and misses of a target are in bold.

No run on this page had a wrong total, a false fresh answer, a false flag or an excused flood.

## Kestrel's whole load

Each turn ran these two commands, on Linux 6.18.

```sh
bench/thread_times.py build/release/tallycast scenarios/kestrel.toml --verbose
build/release/tallycast bench scenarios/kestrel-margins.toml --verbose
```

Both releases ran under the script of d2a5bc90, which has since been removed. It gave no table of threads: five runs printed no row, and the first ended with an error when a thread exited as it looked. The cause of the empty tables was not found.
The benchmark finished every time, so the figures stand, but they include whatever the script cost.

| Both scenarios together | 0.9.2 | 0.10.0 |
| --- | --- | --- |
| Seconds that the machine waited for its host | 25.2, 3.9, 5.1 | 6.5, 15.6, 4.0 |

| `kestrel` | 0.9.2 | 0.10.0 |
| --- | --- | --- |
| Floods missed, of 762 | 0, 0, 0 | 0, 0, 0 |
| Flag p50, ms | 18.70, 18.58, 18.50 | 18.54, 18.56, 18.52 |
| Flag p99, ms | **23.35, 20.04, 20.16** | 19.96, **20.02, 20.16** |
| Worst flag, ms | 26.4, 20.9, 22.6 | 21.2, 22.9, 23.0 |
| Fresh share | **0.99653**, 0.99910, 0.99931 | 0.99940, **0.99791, 0.99755** |
| Read p99, ms | **15.8, 11.6**, 9.7 | 9.99, **13.4, 14.5** |
| Apply p99 within 20 ms | **No**, yes, yes | Yes, **no**, yes |
| Acknowledgment p50, ms | 20.1, 20.1, 20.1 | 20.1, 20.1, 20.1 |
| Acknowledgment p99, ms | 30.2, 30.1, 21.9 | 21.0, 30.2, 30.1 |
| A tick's lateness, p99, ms | 1.10, 0.83, 0.83 | 0.84, 0.83, 0.84 |
| Convergence, ms | 434, 482, 483 | 513, 541, 522 |
| Million entries saved a second | 40.0, 40.1, 40.1 | 40.1, 40.1, 40.1 |
| A replica's MiB | 119.1, 119.1, 119.2 | 122.7, 122.5, 123.2 |
| A witness's MiB | 912, 904, 904 | 909, 910, 909 |
| A replica's cores | 0.0380, 0.0380, 0.0370 | 0.0378, 0.0385, 0.0385 |
| Cores of the whole cluster | 24.3, 24.3, 23.8 | 24.2, 24.5, 24.6 |
| Cores of the machine | 25.0, 25.0, 24.4 | 24.8, 25.1, 25.2 |

| `kestrel-margins` | 0.9.2 | 0.10.0 |
| --- | --- | --- |
| Floods missed, of 1,454 | 0, 0, 0 | 0, 0, 0 |
| Flag p50, ms | 27.9, 27.8, 27.7 | 27.8, 28.1, 27.7 |
| Flag p99, ms | 34.0, **61.3**, 33.2 | **36.4**, 34.7, 32.0 |
| Worst flag, ms | 45.6, **125.2**, 47.9 | **54.2, 54.3**, 37.8 |
| Fresh share | 0.929, 0.952, 0.942 | 0.926, 0.904, 0.957 |
| Read p99, ms | 359, 220, 407 | 503, 477, 155 |
| Acknowledgment p50, ms | 20.1, 20.1, 20.1 | 20.1, 20.1, 20.1 |
| Acknowledgment p99, ms | 60.1, 50.7, 50.1 | 62.7, 50.2, 40.8 |
| A tick's lateness, p99, ms | 1.77, 1.53, 1.62 | 1.77, 1.89, 1.52 |
| Convergence, ms | 472, 512, 402 | 371, 434, 322 |
| Million entries saved a second | 40.1, 40.1, 40.1 | 40.1, 40.1, 40.1 |
| A replica's MiB | 121.2, 118.0, 117.2 | 121.4, 123.4, 121.0 |
| A witness's MiB | 910, 910, 917 | 910, 909, 899 |
| Cores of the whole cluster | 28.6, 27.8, 28.2 | 28.6, 29.3, 28.1 |
| Cores of the machine | 29.0, 28.2, 28.6 | 29.0, 29.7, 28.6 |

In `kestrel`, every run of 0.10.0 took over 3 MiB more at a replica than any run of 0.9.2, and converged later. Its median fresh share, read p99 and cores were worse too, but there the ranges overlap.
The first run of 0.10.0 met every expectation of `kestrel`, and the third met every one of `kestrel-margins`.

In the three runs of `kestrel`, 403, 127 and 3 nodes showed the weakness `cuts` at some time. In the second, 400 showed `late_rates`, many of them just after the switch was killed. Only the first two causes of each run were kept.

The build took 163 s and 67 minutes of processor time for 0.9.2, and 109 s and 23 minutes for 0.10.0. The first figures include installing the packages, which adds a little.

## Overload and distance

These shortened runs were made on another machine of the same kind. Both releases ran `taskset -c 0-5 tallycast bench swamped.toml --seconds 12`.

| `swamped` | 0.9.2 | 0.10.0 |
| --- | --- | --- |
| Floods missed, of 142 | **102, 98, 103** | **102, 102, 103** |
| Misses with no weakness shown in time | Not measured | **102, 102, 103** |
| Worst of the flags that were raised, ms | **111, 541**, 16 | **594, 141**, 17 |
| Fresh share | 0.33, 0.33, 0.33 | 0.33, 0.33, 0.33 |
| Acknowledgment p99, s | 13.1, 9.3, 11.1 | 10.6, 10.5, 14.4 |
| A tick's lateness, p99, s | 8.4, 5.1, 7.1 | 6.7, 6.6, 9.2 |
| Drain, s | **9.6, 6.4, 8.0** | **7.8, 8.2, 11.7** |
| Million entries saved a second | 2.1, 4.2, 3.2 | 4.1, 4.1, 2.1 |
| A replica's MiB | **397, 392, 398** | **476, 495, 432** |

The two miss about as many floods, and 0.10.0 took more memory in every run. No miss of 0.10.0 was reported in time by every subscriber that missed it.

`continent` and `world` each ran once on 0.10.0 with `--seconds 10`, which ends before their faults. Both filled the machine, so they show its overload more than the cost of distance.

| | `continent` | `world` |
| --- | --- | --- |
| Floods missed | 0 of 159 | **188 of 188** |
| Misses with no weakness shown in time | 0 | **188** |
| Flag p50, p99 and worst, ms | 90, **577**, **595** | No flood was flagged by all. |
| The same, less the time of light, ms | 73, 562, 581 | |
| Flag p99 in the flood's region, ms | 186 | |
| Fresh share | 0.0006 | 0 |
| Acknowledgment p50 and p99, s | 1.2, **9.0** | 10.3, **16.1** |
| A tick's lateness, p99, ms | 60 | 5,310 |
| Million entries saved a second | 20.3 | 0.5 |
| Long-haul Mbit/s | 16,233 | 5,830 |
| A replica's MiB | 122 | 240 |
| Cores of the whole cluster, as reported | 31.9 | 33.6 |
| Seconds that the machine waited for its host | 6.9 | 21.6 |

Both also missed their targets for entries a second, convergence and the age of a replica's own totals. `world` had not come to rest when it was stopped, so some of its totals were still short.

## The run that timed the threads

[Where the time goes](../where-the-time-goes.md) takes its threads from one run of `kestrel` on 0.10.0 with `--seconds 22`, which ends before the switch is killed. A throwaway script read `/proc` meanwhile, and the machine waited 19 s for its host.
That run missed none of 271 floods. Its flag p50 was 19.0 ms, its flag p99 **25.5 ms** and its worst flag 26.0 ms. Its fresh share was **0.9855** and its read p99 **43 ms**, and it missed the target for applying.
It saved 40.1 million entries a second on 25.6 cores, with an acknowledgment p99 of 34.6 ms.
