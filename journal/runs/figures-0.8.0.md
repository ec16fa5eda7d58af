# The timed runs of 0.8.0

## The release

Commits 644b0d9 (0.6.1) and 14e016d1 (0.8.0) took turns, three times each, on 32 virtual EPYC cores of family 25 that ran nothing else. The commands are those of the next section, and each run took the whole minute.
None had a wrong total, a false fresh answer or a false flag, and none missed any of its 762 floods. The cores waited at most 2 s for their host. Misses of a target are in bold.

| | target | 14e016d1 | 644b0d9 |
| --- | --- | --- | --- |
| Flag p99, ms | 20 | 19.9, 19.8, 19.7 | 19.9, 19.3, 19.2 |
| Worst flag, ms | 50 | 21.3, 20.9, 21.8 | 25.5, 21.1, 19.9 |
| Million entries saved a second | | 40.1, 40.1, 40.1 | 8.8, 11.4, 9.6 |
| Million in the slowest replica's totals | 38.8 | 40.1, 40.1, 40.1 | **8.1, 10.9, 9.2** |
| Ack p99, ms | | 21.0, 21.1, 20.7 | 60,660, 60,230, 61,010 |
| Apply p99, ms | 20 | 14.0, 14.3, 12.8 | **60,543, 60,122, 60,964** |
| Fresh share | 0.999 | 0.99913, **0.99885**, 0.99937 | **0.0006, 0.0004, 0.0003** |
| Read p99, ms | 10 | **11.2, 12.3, 10.3** | **241, 187, 199** |
| Age of a replica's own totals, p99 in ms | | 1,860, 1,859, 1,871 | 2,203, 2,126, 2,162 |
| Convergence, ms | 1,000 | 377, 898, 557 | 760, 430, 398 |
| A replica's MiB | 128 | 119, 119, 119 | 109, 109, 109 |
| A replica's cores | 0.05 | 0.0365, 0.0369, 0.0371 | **0.0504**, 0.0493, 0.0498 |
| Switches' cores | | 3.3, 3.3, 3.3 | 4.3, 4.2, 4.3 |
| Witnesses' cores | | 3.3, 3.3, 3.4 | 1.3, 1.4, 1.3 |
| Aggregators' cores | | 2.3, 2.3, 2.3 | 3.7, 3.8, 3.7 |
| The cluster's cores | Twice the skeleton's | **23.4, 23.6, 23.8** | **29.5, 29.2, 29.2** |
| The skeleton's cores | | 7.1, 6.9, 7.8 | 7.7, 7.3, 7.5 |

No run met all of the scenario's expectations. Each commit first had a run of 25 s to warm the machine. That of 14e016d1 was worse than the three above:
0.9964 fresh, a read p99 of 22 ms, a flag p99 of 20.2 ms and an apply p99 of 24 ms, on 25.3 cores.

## Before the work on reads

Commits 644b0d9 (0.6.1) and 8744af21 (0.8.0) took turns, three times each, on 32 virtual EPYC cores that ran nothing else. Each run took the whole minute, with the switch's death.
Commit 8744af21 was then replaced by 11341e69, which changes what the credit takes for a failover. That one was not timed here.

```sh
build/release/skeleton rollup_mbit=70 seconds=3
build/release/tallycast bench scenarios/kestrel.toml
```

Every run ended. None had a wrong total, a false fresh answer or a false flag, and none missed any of its 762 floods. The host was busy in the first run of 0.6.1: the cores waited 26 s for it, against 1.4 s at most in the others.
Misses of a target are in bold.

| | target | 8744af21 | 644b0d9 |
| --- | --- | --- | --- |
| Flag p99, ms | 20 | 19.9, 19.6, 19.8 | **21.8**, 19.4, 19.4 |
| Worst flag, ms | 50 | 32.9, 25.0, 21.1 | **56.7**, 34.8, 31.7 |
| Million entries saved a second | | 40.1, 40.1, 40.1 | 6.5, 9.8, 10.3 |
| Million in the slowest replica's totals | 38.8 | 40.1, 40.1, 40.1 | **5.9, 9.4, 9.7** |
| Ack p99, ms | | 21.1, 30.1, 20.7 | 62,400, 60,640, 60,410 |
| Apply p99, ms | 20 | 14.4, **23.6**, 13.6 | **62,023, 60,781, 60,345** |
| Fresh share | 0.999 | **0.951, 0.964, 0.965** | **0.0007, 0.0003, 0.0003** |
| Read p99, ms | 10 | **189, 110, 107** | **289, 205, 188** |
| Age of a replica's own totals, p99 in ms | | 1,884, 1,877, 1,868 | 2,644, 2,266, 2,115 |
| A replica's MiB | 128 | 117, 116, 116 | 109, 109, 109 |
| A replica's cores | 0.05 | 0.0388, 0.0383, 0.0372 | **0.0508, 0.05002**, 0.0499 |
| Switches' cores | | 3.4, 3.4, 3.3 | 4.2, 4.2, 4.3 |
| Witnesses' cores | | 3.7, 3.6, 3.5 | 1.1, 1.3, 1.3 |
| Aggregators' cores | | 2.2, 2.2, 2.1 | 3.5, 3.7, 3.8 |
| The cluster's cores | Twice the skeleton's | **24.8, 24.5, 23.8** | **29.1, 29.3, 29.3** |
| The whole machine's cores | | 25.4, 25.1, 24.4 | 29.6, 29.8, 29.8 |
| The skeleton's cores | | 7.9, 7.1, 7.2 | 8.6, 7.4, 7.3 |

That commit saved the whole load, but no run met all of the scenario's expectations. Against the two quiet runs of 0.6.1, its flag p99 is 0.2 to 0.6 ms later, and a replica takes 7 to 8 MiB more.
[slow-reads](../slow-reads.md) says why its reads were late.

## Short runs on a faster machine

These are single runs of `kestrel` for 8 s, on builds that led up to the release. The machine had 32 cores and was shared, and its skeleton took 6.1. Other changes lie between the runs, so no pair isolates one.

The first four are from [one-owner](../one-owner.md), and the first two of them ran under the profiler.

| build | replicas' cores | fresh share | flag p99, ms | ack p99, ms | a replica's MiB |
| --- | --- | --- | --- | --- | --- |
| One owner and encryption | 13.6 | **0.995** | **23.8** | 50 | 110 |
| With the digest, one train and the leaner tick too | 11.2 | **0.996** | 18.7 | 20 | 110 |
| With digests in the pages' trains and the witness's ring too | 13.2 | **0.995** | **21.7** | 30 | 109 |
| The same, with digests in trains of their own | 12.6 | **0.995** | **22.4** | 30 | 110 |

The others are from [digest](../digest.md).

| build | cores of replicas, switches and witnesses | fresh share | ack p50 and p99, ms |
| --- | --- | --- | --- |
| Before the digest | 12.1, 3.3, 2.7 | **0.91** | |
| The digest | 11.2, 2.6, 3.4 | 0.9997 | 10, 20 |
| With a switch's death | 13.7, 2.7, 3.0 | **0.9979** | 20, 40 |
| The same, with free resends in a failover and fewer reviews of blocks | 12.0, 2.5, 2.5 | 0.9999 | 10, 21 |

The runs of 8744af21 came nowhere near the best of these fresh shares. They differ in machine, length and build, which were not varied apart.
