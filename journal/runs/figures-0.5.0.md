# The timed runs of release 0.5.0

[The manual](../../docs/performance.md) has the figures that stand. This file has the runs behind them, the worse ones included.

## Short runs before the release, at 513bb1f

The machine ran nothing else. It had 32 virtual EPYC cores of `cpu family` 25, which is the slow kind. They waited 0.3 to 1.9 s for the host in each group of runs, but 9.4 s in
the first round of `quiet-400` and 4.1 s in the first `kestrel-margins`. The command was `tallycast bench scenarios/NAME.toml --seconds N --json`, on a release build.

### What one wake-up a tick gains

`quiet-400` ran for 4 s, in three alternate rounds. The trial is 19029d1, on the branch `try-one-wake-up-off`. With `NO_STAND_IN=1` the fast thread never publishes a tick,
and with `NO_LISTEN=1` a reader does not take in its own reply.

| | `NO_STAND_IN=1` | `NO_LISTEN=1` | 513bb1f |
| --- | --- | --- | --- |
| `total_cores` | 20.18, 20.86, 20.69 | 19.76, 18.56, 18.41 | 19.12, 18.45, 18.14 |
| `replica_cores` | 0.0320, 0.0333, 0.0329 | 0.0305, 0.0283, 0.0278 | 0.0291, 0.0278, 0.0273 |
| `wakeups_per_tick` | 2.85, 3.15, 3.01 | 2.63, 2.69, 2.47 | 2.30, 2.40, 2.24 |
| `datagrams_per_tick` | 6.8, 8.7, 8.0 | 8.3, 8.4, 6.9 | 8.2, 8.9, 8.0 |
| `flag_p99_ms`, at most 18 | 18.2, 18.2, 18.8 | 19.0, 18.1, 19.1 | 18.2, 18.1, 18.3 |
| `fresh_share`, at least 0.999 | 0.9996, 0.9955, 0.9945 | 0.9926, 0.9982, 0.9993 | 0.9916, 0.9949, 0.9948 |
| `read_p99_ms`, at most 10 | 6.9, 11.2, 12.8 | 20.7, 10.0, 6.5 | 12.8, 13.8, 8.6 |

Publishing from the fast thread saves 2.2 cores at the median. A reader that takes its own reply saves 0.1, which is within the spread of the runs. At 513bb1f, 526 of the 549 stale reads
fell in the first tenth of a second.

### The other scenarios, once each

All but `held-back` were cut short, so their expected counts of faults, floods and lost datagrams do not apply. Cut runs of `no-witnesses`, `choked` and `spray` have only their
first fault or spray. No run missed a flood, raised a false flag or gave a false fresh answer.

| Scenario | Seconds | Flag p99 and worst, ms | Fresh share | Million entries a second | Cores | What failed |
| --- | --- | --- | --- | --- | --- | --- |
| `held-back` | 12 | 16.1, 16.2 | 0.046 | 4.71 | 6.1 | |
| `stall` | 8 | 26.1, 26.2 | 0.998 | 19.15 | 10.8 | |
| `no-witnesses` | 8 | 26.1, 26.2 | 0.52 | 14.27 | 9.6 | |
| `low-limit` | 8 | 16.7, 16.7 | 0.029 | 37.59 | 21.0 | |
| `choked` | 11 | 24.6, 25.0 | 0.19 | 8.60 | 10.8 | |
| `outage` | 24 | 16.1, 16.1 | 0.10 | 5.28 | 6.6 | |
| `many-topics` | 13 | 16.6, 16.6 | 0.9996 | 2.56 | 4.5 | |
| `carpet` | 8 | 33.5, 34.1 | 0.998 | 10.10 | 11.5 | |
| `heavy-loss` | 8 | 26.3, 26.3 | 0.17 | 15.45 | 17.5 | **One subscriber ended with 1,842,571 wrong totals.** The key shown was 9% short. |
| `spray` | 8 | 27.9, 28.9 | 0.008 | 17.74 | 26.6 | Freshness, from before the spray began |
| `failover` | 11 | 17.7, 17.8 | 0.934 | 2.00 | 27.9 | Freshness |
| `dense-100` | 8 | 17.8, 17.8 | 0.24 | 6.78 | 29.5 | Freshness, entries, and an apply p99 of 6.0 s |
| `lossy` | 8 | 267, 267 | 0.009 | 0.95 | 30.9 | Flag times, freshness and entries |
| `kestrel-margins` | 6 | 33.3, 59.3 | 0.003 | 2.02 | 29.7 | **A replica crashed.** The worst flag, and entries |
| `kestrel-margins` | 6 | 29.5, 32.4 | 0.004 | 2.96 | 29.7 | Entries |
| `kestrel-margins` | 6 | 30.6, 65.6 | 0.006 | 4.20 | 29.7 | The worst flag, and entries |

### The two wrong runs, repeated at e9ff884

The machine was of the same kind, and its cores waited 0.4 to 2.1 s in each group. The build had `-g1` and a preloaded handler for a backtrace, which gave none.
No run missed a flood, raised a false flag or gave a false fresh answer.

| `kestrel-margins`, 14 runs of 6 s | |
| --- | --- |
| Flag p99 in ms | 31.9, 30.0, 51.9, 31.5, 29.3, 76.4, 30.7, 30.3, 30.2, 36.1, 29.6, 29.8, 29.2, 29.4 |
| Worst flag in ms | 41, 30, 95, 50, 46, 119, 50, 39, 31, 47, 30, 32, 29, 31 |
| Million entries a second | 1.95, 0, 3.32, 2.16, 2.37, 2.11, 2.35, 4.30, 3.40, 1.82, 2.02, 3.36, 4.34, 4.64 |
| Cores | 29.4 to 30.1 |
| Convergence | 0.4 to 0.9 s, but 4.3 s in the fifth run, and none in the sixth |

In the sixth run a replica crashed again, on index 4 of an array of 4. The other subscribers then differed from the record in 21,754 keys each, and the key shown had one packet more.
The array held the overflows of each socket, and 308ea4d lengthens it.

| `heavy-loss`, 7 runs of 8 s | |
| --- | --- |
| Flag p99 in ms | 29.1, 28.3, 22.9, 29.6, 22.9, 25.5, 23.6 |
| Convergence in s, at most 1 | 1.9, 2.7, 2.3, 2.5, 3.6, none, 2.1 |
| Cores | 17.1 to 17.7 |

In the sixth run two subscribers ended with 7,832 wrong totals each, and the key shown was two packets short at both.

## Against 0.4.0, at 4d0cd82

The old side is 7e10f1e, on the branch `bench-on-0.4.0`, which is release 0.4.0 with today's benchmark. The two took turns on one machine with 32 virtual EPYC cores of
`cpu family` 25. The command was `tallycast bench scenarios/NAME.toml --seconds N --json`. Each cell has rounds 1, 2 and 3. **The host was busy in the first two rounds.**

| Group of runs | Seconds that the virtual cores waited for the host |
| --- | --- |
| `kestrel` and `quiet-400` on 0.4.0 | 57, 205, 1.4 |
| The same at 4d0cd82, and the skeleton | 277, 46, 1.5 |
| `kestrel-margins` and `spray` | 272, 24, 26 |
| `carpet` and `big-carpet` | 20, 1.1, 1.4 |

At 4d0cd82 no run had a wrong total, a false fresh answer or a false flag. One run did not come to rest, so its totals could not be checked in full.

| `kestrel`, its full 60 s | 4d0cd82 | 0.4.0 |
| --- | --- | --- |
| Flag p50 in ms | 19.0, 18.5, 18.2 | 27.3, 27.5, 23.4 |
| Flag p99 in ms, at most 20 | 23.7, 20.9, 19.3 | 111, 104, 66.8 |
| Worst flag in ms, at most 50 | 75.4, 23.0, 19.5 | 149, 297, 96.9 |
| Floods missed, of 762 | 0, 0, 0 | 0, 0, 0 |
| Million entries a second, of 40 offered | 1.33, 7.36, 9.93 | 11.53, 10.31, 15.96 |
| The same, saved | 1.64, 7.85, 10.57 | 12.06, 11.00, 16.68 |
| Fresh share | 0.0003, 0.0002, 0.0002 | 0.59, 0.62, 0.64 |
| False fresh answers | 0, 0, 0 | 301,563, 316,580, 327,829 |
| Read p99 in ms | 891, 215, 184 | 219, 203, 157 |
| Apply p99 in s | 67, 61, 60 | 60, 60, 57 |
| `own_age_p99_ms`, at most 2,000 | 21,392, 2,209, 2,094 | 2,170, 2,205, 2,186 |
| Drain in s | 10.0, 3.4, 2.2 | 2.5, 2.4, 1.7 |
| `total_cores` | 29.6, 28.4, 29.1 | 29.2, 28.1, 29.7 |
| Of them, switches | 3.7, 4.2, 4.2 | 5.9, 5.7, 5.9 |
| Aggregators | 3.4, 3.4, 3.7 | 3.1, 2.9, 3.5 |
| Witnesses | 0.8, 1.1, 1.3 | 1.5, 1.2, 1.7 |
| `replica_cores` | 0.054, 0.049, 0.050 | 0.047, 0.046, 0.047 |
| `replica_mib` | 123, 111, 108 | 94, 92, 91 |
| `replica_mbit` | 28, 59, 62 | 63, 61, 64 |
| Wake-ups a tick | 3.6, 2.9, 2.9 | 2.5, 2.6, 2.7 |
| Datagrams a tick | 6.2, 7.3, 7.4 | 16.5, 15.7, 17.5 |

**This machine carries `kestrel` on neither side, and 4d0cd82 carries fewer entries than 0.4.0 in every round.** It flags sooner, and its answers do not pass as fresh.
`skeleton rollup_mbit=70 seconds=4`, from the original source of the roofline, carried all 40 million on 9.58, 8.01 and 7.19 cores.

| `quiet-400`, cut to 10 s | 4d0cd82 | 0.4.0 |
| --- | --- | --- |
| `total_cores` | 24.6, 19.0, 18.1 | 26.5, 24.4, 21.9 |
| Of them, switches | 3.9, 3.9, 3.7 | 5.7, 5.5, 4.9 |
| Aggregators | 2.3, 2.4, 2.3 | 2.7, 2.7, 2.7 |
| Witnesses | 0.8, 1.1, 1.1 | 1.1, 1.1, 1.1 |
| `replica_cores` | 0.044, 0.029, 0.027 | 0.042, 0.038, 0.033 |
| Flag p99 in ms, at most 18 | 32.0, 18.8, 20.2 | 46.7, 39.0, 36.5 |
| Worst flag in ms | 33.9, 19.2, 22.1 | 53.9, 43.4, 40.4 |
| Fresh share, at least 0.999 | 0.764, 0.998, 0.997 | 0.884, 0.975, 0.996 |
| Read p99 in ms, at most 10 | 133, 6.8, 7.5 | 72.7, 31.8, 17.1 |
| Wake-ups a tick | 2.6, 2.2, 2.2 | 2.9, 3.1, 3.1 |
| Datagrams a tick | 7.2, 7.2, 7.5 | 17.0, 16.4, 15.9 |

`skeleton entries=10 rollup_mbit=10 seconds=4` took 3.87, 3.61 and 3.00 cores. So 4d0cd82 takes 6.3, 5.3 and 6.0 times the skeleton's cores, where the target is 2.5.

| 4d0cd82, at full length | `kestrel-margins` | `carpet` | `big-carpet` | `spray` |
| --- | --- | --- | --- | --- |
| Seconds | 30 | 20 | 20 | 30 |
| Floods judged | 1,454 | 12,245 | 40,245 | 511 |
| Floods missed | 0, 0, 0 | 0, 0, 0 | **5, 3, 0** | **2, 0, 2** |
| Flag p99 in ms | 54.7, 31.7, 29.9 | 37.5, 31.8, 29.4 | 99, 90, 95 | 292, 250, 206 |
| Its limit | 35 | 35 | 50 | 35 |
| Worst flag in ms, at most 50 | 149, 69, 34 | 45, 32, 62 | 148, 159, 154 | 601, 598, 624 |
| Million entries a second | 0.37, 1.06, 0 | 11.1, 11.1, 11.4 | 8.0, 8.9, 9.3 | 6.2, 23.6, 21.2 |
| Fresh share | 0.0005 in each | 0.985, 0.999, 0.998 | 0.74, 0.92, 0.96 | 0.001, 0.002, 0.002 |
| Drain in s | never, 14.3, 12.5 | 0, 0, 0 | 0, 0, 0 | 31.9, 25.5, 25.8 |
| Convergence in s, at most 1 | never, 1.4, 3.2 | 0.5, 0.4, 0.5 | 0.3, 0.5, 0.5 | 0.3, 0.5, 0.4 |
| Cores | 28.7, 30.3, 30.2 | 12.6, 11.6, 12.1 | 14.1, 13.3, 13.5 | 24.3, 25.1, 24.8 |

Only the second run of `carpet` passed. The misses and the three slowest flags of each `spray` fell in its second spray, which enters by all 400 ingresses. The six misses
of `big-carpet` that were printed were all at replica 12. We traced neither.

The rest ran once on each side. Each cell has 4d0cd82 first and 0.4.0 second. Only `held-back` had its full length, and only `held-back` at 4d0cd82 passed. No flood was missed.

| | `held-back` | `dense-100` | `lossy` | `failover` | `box-400` |
| --- | --- | --- | --- | --- | --- |
| Seconds | 12 | 8 | 8 | 11 | 6 |
| Seconds waited for the host | 0.7 | 20 | 40 | 8.6 | 4.8 |
| Flag p99 in ms | 16.1, 16.5 | 19.4, 40.7 | 366, 427 | 18.2, 23.1 | 19.0, 222 |
| Million entries a second | 4.68, 4.69 | 6.84, 7.39 | 0.32, 1.08 | 2.00, 2.01 | 0.82, 1.76 |
| Million deliveries a second | | 2.08, 2.33 | 1.51, 2.88 | 3.93, 3.95 | 2.51, 4.41 |
| Fresh share | 0.046, 0.95 | 0.22, 0.60 | 0.007, 0.058 | 0.924, 0.976 | 0.005, 0.18 |
| False fresh answers | 0, 4,255 | 0, 459 | 0, 0 | 0, 0 | 0, 4,078 |
| Cores | 6.3, 6.2 | 28.6, 28.5 | 30.2, 28.2 | 27.2, 26.2 | 31.1, 31.3 |

In the last four, 4d0cd82 spends 1.4 to 2.3 cores on aggregators, and 0.4.0 none.

## On a second machine, at 127f309

It had 32 virtual EPYC cores of `cpu family` 26, and ran nothing else. That is the kind on which the skeleton once took 4 cores, but not on this day. We did not run 0.4.0 beside it.
No run had a wrong total, a false fresh answer, a missed flood or a false flag.

| `kestrel`, cut to 15 s, in turn with the skeleton | |
| --- | --- |
| Flag p99 in ms | 44.7, 22.1, 20.7 |
| Worst flag in ms | 107, 39, 21 |
| Million entries a second | 1.71, 3.95, 5.72 |
| `own_age_p99_ms` | 5,433, 2,844, 2,008 |
| Cores | 29.1, 28.9, 28.9 |
| The skeleton's cores, with all 40 million | 9.21, 9.16, 8.54 |

One run of `quiet-400` for 6 s took 22.8 cores against the skeleton's 4.83, with 2.1 wake-ups and 6.9 datagrams a tick, and a p99 of 21.5 ms. One of `heavy-loss` for 8 s had a p99 of 32 ms,
and converged in 1,186 ms.

**Why a full machine saves less than on 0.4.0** is not traced. Our guess is that the sorting of every tick now runs in real time, and that a replica which holds counts back wakes both of its threads
for each tick. Both leave less for saving. So overload is still dearer than health, and that is the first thing to mend.

## Heavy loss again, at 71c9e5b

This is after 77c3f18, which keeps the pull of rollups going. `tallycast bench scenarios/heavy-loss.toml --seconds 20 --json` ran four times at its full length, on 32 cores
of `cpu family` 25. No run had a wrong total, a false fresh answer, a missed flood or a false flag. The second and fourth passed, and the others converged too late.

| | |
| --- | --- |
| Seconds waited for the host | 69, 63, 50, 8.9 |
| Flag p99 in ms | 27.6, 28.0, 23.6, 26.0 |
| Worst flag in ms | 32.0, 31.0, 26.5, 27.4 |
| Convergence in ms, at most 1,000 | 1,127, 849, 1,182, 664 |
| Million entries a second | 13.3, 15.5, 15.0, 19.8 |
| Cores | 17.8, 17.7, 18.0, 17.8 |

## Against the brokers, at 71c9e5b

Each system ran **once**, for 30 s of `kestrel` with no fault, on one machine with 32 cores of `cpu family` 25. The brokers were Valkey 9.1.0 and NATS 2.9.10, whose JetStream
does not call `fsync`. A server's death, a spray and the greatest load were not run.

    tallycast bench scenarios/kestrel.toml --seconds 30 --rates-only 400 --no-reads --json
    tallycast-peers valkey scenarios/kestrel.toml --seconds 30 --program valkey-server --servers 6 --ways 2
    tallycast-peers nats scenarios/kestrel.toml --seconds 30 --program nats-server --servers 3 --threads 4 --streams 3

| | Tallycast | Valkey, each tick sent twice | JetStream |
| --- | --- | --- | --- |
| Seconds waited for the host | 9.5 | 0.6 | 1.6 |
| Flag p50, p99 and worst, in ms | 18.5, 26.5, 124 | 18.6, 41.4, 45.3 | 22.7, 284, 344 |
| Floods missed, of 374 | 0 | 0 | 25 |
| False flags and wrong totals | 0 | 0 | 0 |
| Million entries summed a second | Not measured | 40.1 | 38.4 |
| Million entries saved a second | 14.5 | It saves none. | 30.0, with 148,663 messages never saved |
| Acknowledgment p99 in s | 29.7 | | 11.8 |
| `total_cores` | 25.5 | 12.4 | 18.5 |
| Of them, switches or servers | 3.9 | 3.7 | 10.5 |
| Aggregators or summers | 3.5 | 2.5 | 2.5 |

Tallycast had the lowest flag p99. It took twice the cores of Valkey and 1.4 times those of JetStream, and saved half as many entries a second as JetStream. So it misses the targets for cost.

## What the first fixes cost

The release as it stood before the fixes (5a088bb) and after most of them (13238bc) took turns on 32 virtual EPYC cores that ran nothing else, with `tallycast bench scenarios/kestrel.toml --json`.
The host was busy during the very first run. No run had a wrong total or a false fresh answer, or missed one of its 762 floods. Hardly an answer was fresh on either side.

| `kestrel` | 5a088bb | 13238bc |
| --- | --- | --- |
| Flag p99 in ms | 25.5, 19.1, 19.2 | 19.6, 19.2, 19.4 |
| Worst flag in ms | 32.9, 19.5, 20.3 | 21.5, 20.0, 19.8 |
| Million entries saved a second | 4.3, 11.5, 11.4 | 7.0, 9.6, 9.1 |

So those fixes cost up to a fifth of the entries that a full machine saves, and nothing that shows in the flags. The manual's table of faults and overload was measured at 96315e8, on the same kind of machine.

The manual's table of `kestrel` is of 7b27b37 against f3bbbbb, on a machine of `cpu family` 25. Its virtual cores waited 12 and 14 s for the host in the first round, and under 3 s in the others.
