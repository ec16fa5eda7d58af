# The timed runs of 0.9.0

Each of the first two sections had a fresh machine with 32 virtual EPYC cores of family 25, which ran nothing else. Neither was warmed first.
No run in them had a wrong total, a false fresh answer, a false flag or a missed flood. Misses of a target are in bold.

## Kestrel

```sh
build/release/skeleton rollup_mbit=70 seconds=3
build/release/tallycast bench scenarios/kestrel.toml --json
```

Commits 62889e93 (0.8.0) and 155af1dd (0.9.0) took turns, in that order, for the whole minute, on Linux 6.18. The last column was [recorded earlier](figures-0.8.0.md), on another such machine.

| | target | 155af1dd | 62889e93 | 644b0d9 (0.6.1) |
| --- | --- | --- | --- | --- |
| The cores waited for their host, s | | 40, 1.6, 0.7 | 74, 9.4, 3.2 | At most 2 |
| Flag p99, ms | 20 | **26.2, 20.09, 20.07** | **31.7, 21.2, 20.3** | 19.9, 19.3, 19.2 |
| Worst flag, ms | 50 | 33.9, 22.2, 22.4 | 36.4, 24.4, 22.5 | 25.5, 21.1, 19.9 |
| Million entries saved a second | | 40.1, 40.1, 40.1 | 40.0, 40.1, 40.1 | 8.8, 11.4, 9.6 |
| Million in the slowest replica's totals | 38.8 | 40.1, 40.1, 40.1 | 40.0, 40.1, 40.1 | **8.1, 10.9, 9.2** |
| Ack p99, ms | | 41.1, 30.1, 21.2 | 70.2, 30.3, 30.1 | 60,660, 60,230, 61,010 |
| Apply p99, ms | 20 | **37.9**, 17.7, 15.4 | **71.8, 26.6**, 18.7 | **60,543, 60,122, 60,964** |
| Fresh share | 0.999 | **0.9699, 0.9981, 0.9986** | **0.9285, 0.9960, 0.9987** | **0.0006, 0.0004, 0.0003** |
| Read p99, ms | 10 | **73.7, 13.0, 11.1** | **218, 19.1, 13.2** | **241, 187, 199** |
| Age of a replica's own totals, p99 in ms | | 1,941, 1,864, 1,863 | 2,198, 1,884, 1,875 | 2,203, 2,126, 2,162 |
| Convergence, ms | 1,000 | 551, 451, 410 | 573, 376, 354 | 760, 430, 398 |
| A replica's MiB | 128 | 119, 118, 119 | 120, 119, 119 | 109, 109, 109 |
| A replica's cores | 0.05 | 0.0417, 0.0375, 0.0368 | 0.0433, 0.0379, 0.0381 | **0.0504**, 0.0493, 0.0498 |
| Switches' cores | | 3.6, 3.4, 3.3 | 3.7, 3.4, 3.4 | 4.3, 4.2, 4.3 |
| Witnesses' cores | | 3.7, 3.4, 3.3 | 3.8, 3.5, 3.5 | 1.3, 1.4, 1.3 |
| Aggregators' cores | | 2.5, 2.3, 2.3 | 2.5, 2.3, 2.3 | 3.7, 3.8, 3.7 |
| The cluster's cores | Twice the skeleton's | **26.5, 24.0, 23.6** | **27.3, 24.3, 24.4** | **29.5, 29.2, 29.2** |
| The skeleton's cores | | 8.6, 7.5, 6.9 | 8.7, 8.4, 7.8 | 7.7, 7.3, 7.5 |

No run met all of the scenario's expectations. The fast thread now limits its wake-ups, and gives up real time behind a queue. These runs show no cost of that.
They show no gain either, since the host was busier for 0.8.0 in every pair. That release's flag p99 was just under 20 ms in its own timed runs, and is over it here.

## Other scenarios

These are of 1027b4e3, which differs from 155af1dd by 20 lines of source. For lack of time, `double-kestrel` had only two alternate pairs. It was cut from 30 to 21 s, which keeps the switch's death and return.

| `double-kestrel` | target | 1027b4e3 | 62889e93 |
| --- | --- | --- | --- |
| The cores waited for their host, s | | 1.0, at most 1.1 | 5.0, 2.7 |
| Flag p99, ms | 25 | **27.2**, 24.3 | 22.5, 24.7 |
| Worst flag, ms | 50 | **154**, 28 | 27, 35 |
| Million entries saved a second | | 79.9, 79.9 | 79.8, 79.9 |
| Fresh share | 0.99 | **0.775, 0.778** | **0.796, 0.716** |
| Read p99, ms | | 695, 242 | 168, 722 |
| Apply p99, ms | 50 | **74, 118** | **106, 82** |
| Ack p99, ms | | 41, 60 | 60, 50 |
| Convergence, ms | 1,000 | 540, **1,210** | 493, 531 |
| The cluster's cores | | 29.4, 28.8 | 28.7, 30.2 |

We suspected a regression in the fresh share, and these runs show none. But **each run of 0.9.0 missed a target that 0.8.0 kept.** The first flagged late. The second converged late, and its slowest replica held 77.3 million entries a second, against 77.6.
Neither was traced, and two pairs on a full machine cannot tell a regression from chance.

The rest ran once each, at full length, and only on 1027b4e3. The cores waited 28 s in all during the first five, which met all of their expectations. `outage` excused 263 more floods.

| scenario | floods | flag p99 and worst, ms | fresh share | drain, ms | convergence, ms | a witness's MiB | cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `held-back` | 142 | 16.3, 16.4 | 0.04 | 1,099 | 413 | 325 | 5.4 |
| `narrow-uplinks` | 271 | 32.2, 44.8 | 0.67 | 3,123 | 253 | 348 | 6.9 |
| `heavy-loss` | 245 | 23.3, 26.6 | 0.40 | 917 | 647 | 591 | 12.1 |
| `choked` | 504 | 18.7, 19.7 | 0.64 | 1,521 | 487 | 607 | 7.3 |
| `outage` | 370 | 16.8, 17.7 | 0.59 | 761 | 466 | 614 | 5.5 |
| `quiet-400` | 245 | **18.8**, 19.6 | 0.99996 | 0 | 202 | 872 | 13.9 |
| `big-carpet` | 40,245 | **52.3, 65.6** | 1 | 0 | 409 | 586 | 10.2 |

The [record of 0.6.1](figures-0.6.1.md) has four of these, as run on 0.6.0. Their flag p99 was 24 ms in `heavy-loss`, 18 in `choked`, 16 in `outage` and 107 in `big-carpet`.

## The first version

Commit 29ca090, the first with the whole path, has no comparable figure: no run of `kestrel` is recorded for it. With `box-400` cut to 100 replicas, its flag p99 was
[59 to 86 ms](figures-0.2.0.md#against-the-baseline) in one comparison, where 0.05 to 0.18 of reads were fresh, and [427 to 1,076 ms](figures-0.3.0.md#against-earlier-commits) in another.
