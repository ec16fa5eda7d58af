# The timed runs of 0.8.0

## The release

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

The release saves the whole load, but no run met all of the scenario's expectations. Against the two quiet runs of 0.6.1, its flag p99 is 0.2 to 0.6 ms later, and a replica takes 7 to 8 MiB more.
These runs do not show why reads are late. [slow-reads](slow-reads.md) has the suspects.

## Short runs on a faster machine

These are single runs of `kestrel` for 8 s, on builds that led up to the release. The machine had 32 cores and was shared, and its skeleton took 6.1. Other changes lie between the runs, so no pair isolates one.

The first four are from [one-owner](one-owner.md), and the first two of them ran under the profiler.

| build | replicas' cores | fresh share | flag p99, ms | ack p99, ms | a replica's MiB |
| --- | --- | --- | --- | --- | --- |
| One owner and encryption | 13.6 | **0.995** | **23.8** | 50 | 110 |
| With the digest, one train and the leaner tick too | 11.2 | **0.996** | 18.7 | 20 | 110 |
| With digests in the pages' trains and the witness's ring too | 13.2 | **0.995** | **21.7** | 30 | 109 |
| The same, with digests in trains of their own | 12.6 | **0.995** | **22.4** | 30 | 110 |

The others are from [digest](digest.md).

| build | cores of replicas, switches and witnesses | fresh share | ack p50 and p99, ms |
| --- | --- | --- | --- |
| Before the digest | 12.1, 3.3, 2.7 | **0.91** | |
| The digest | 11.2, 2.6, 3.4 | 0.9997 | 10, 20 |
| With a switch's death | 13.7, 2.7, 3.0 | **0.9979** | 20, 40 |
| The same, with free resends in a failover and fewer reviews of blocks | 12.0, 2.5, 2.5 | 0.9999 | 10, 21 |

The release's runs came nowhere near the best of these fresh shares. They differ in machine, length and build, which were not varied apart.
