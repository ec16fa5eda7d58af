# The timed runs of 0.7.0

Each comparison ran `tallycast bench scenarios/kestrel.toml` alternately on two commits, three times each, on 32 virtual EPYC cores that ran nothing else. The skeleton ran before each, with `rollup_mbit=70`.
No run had a wrong total, a false fresh answer, a false flag or a missed flood. Entries are those that the slowest replica's totals took in by a second after the run.

## The fixes alone

These runs took 15 s, and so end before the switch is killed. The skeleton took 7.4 to 8.3 cores. The fixes of losses and wrong answers cost nothing that shows.

| | 644b0d9 (0.6.1) | c989e9f0 |
| --- | --- | --- |
| Million entries a second | 9.0, 6.4, 6.6 | 8.2, 6.0, 7.5 |
| Flag p99, ms | 20.5, 19.1, 19.1 | 19.1, 19.3, 19.2 |
| Cores | 29.0, 28.8, 29.3 | 28.9, 28.9, 29.0 |

## The release

The [manual's figures](../../docs/performance.md) are of 5208c7cb and 644b0d9, at full length. The former adds the [leaner tick](../lean-tick.md), the [light turns](../fixed-cost-of-a-tick.md)
and the [recycled log](../recycled-log.md). The machine is full either way, so their gain shows as entries and not as cores: 10.5 to 12.7 million a second against 8.6 to 10.1. They were not timed apart at this size.
Later runs of 12 s on cebb13d3, on another machine, took in only 6.5 to 8.7 million, and one had a flag p99 of 24.9 ms.

## The credit and the pipeline

Commit 2dd3bc5c adds the [credit](../credit.md) and the switch's [one pipeline](../one-pipeline.md) to that. These runs took 37 s, with the switch's death. The skeleton took 6.8 to 8.3 cores, and the host was busy in the first run of each and the second of 0.6.1.

| | 644b0d9 | 2dd3bc5c |
| --- | --- | --- |
| Million entries a second | 4.1, 7.9, 11.2 | 0, 0, 7.6 |
| Flag p99, ms | 26.3, 23.2, 19.2 | 59.4, 19.7, 74.4 |
| Worst flag, ms | 29, 24, 30 | 285, 42, 167 |
| Ack p50, ms | 21,130, 19,010, 16,200 | 1,538, 930, 240 |
| A replica's MiB | 109, 108, 109 | 186, 141, 165 |
| Cores | 28.0, 28.2, 28.9 | 30.7, 30.6, 30.4 |

At half the size the credit had saved the whole load, and we took that for the answer. That was wrong: the whole load needs more cores than such a machine has. The window hid that by holding counts back.
Under the credit nothing slows publishers for the aggregators' sake, and we take it that those fell behind for good. Flags came late, which breaks P8, so both changes were taken out. They were not timed apart.
The pipeline went too because its own gain was within the noise, and because without the credit it fails the simulator's seed 188.

The credit also fails two tests of the window at their original limits. A queue of 5 ms drops 12 to 36 frames for 100 that pass, where 2 are allowed, and throttled aggregators drop 40, where 5 are. It must meet those before it returns.

## Witnesses that serve the sums

The [draft](../one-history.md) in a952c267 has the credit, the pipeline, and witnesses that merge each saved update once and answer the reads, so that aggregators only meter. It is no part of this release.
It was timed before its last changes, one of which makes checkpoints rarer. These runs took 12 s, and the skeleton 7.6 to 8.1 cores.

| | cebb13d3 | the draft |
| --- | --- | --- |
| Million entries saved a second | 12.6, 11.4, 9.4 | 36.6, 37.9, 35.9 |
| Million in the slowest replica's totals | 8.1, 8.7, 6.5 | 0, 37.9, 0 |
| Fresh share | Under 0.01 | 0.08, 0.05, 0.04 |
| Ack p50, ms | 6,600, 6,580, 7,130 | 20, 20, 30 |
| Ack p99, ms | 12,690, 13,240, 13,290 | 1,071, 895, 1,539 |
| Read p99, ms | 192, 195, 301 | 910, 1,788, 1,525 |
| Flag p99, ms | 24.9, 19.2, 19.2 | 19.6, 20.2, 20.2 |
| Cores | 28.2, 28.7, 29.1 | 25.5, 25.0, 27.2 |

It is the first design that nearly saves the load on such a machine, with cores to spare. Why its reads are slow was not traced in these runs.

## Other scenarios

Each ran once on the release, on a quiet machine. `choked`, `heavy-loss` and `outage` met their expectations, with a flag p99 of 20, 26 and 17 ms. `margins` missed its fresh share in one run of two, with 0.9977.
A run of 0.6.1 between those had 0.79. On a host so busy that the cores waited for it for minutes, `held-back`, `narrow-uplinks` and `outage` met theirs, `heavy-loss` had a flag p99 of 280 ms, `margins` a fresh share of 0.991, and `choked` did not end within 110 s.
