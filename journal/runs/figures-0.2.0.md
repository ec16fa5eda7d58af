# The figures of release 0.2.0

This was the manual's performance page at release 0.2.0, where every replica took every update. It stays here for comparison.

The main figure is the **flag p99**: from a flood's first packet to the flag at the slowest replica. At twice the limit,
15 ms of it are the window and the tick. [testing.md](../../docs/internals/testing.md#the-report) defines every figure. [peers-0.3.0.md](peers-0.3.0.md) compares
with Valkey and NATS, and [fleet-0.3.0.md](fleet-0.3.0.md) has the runs across machines.

## Method

```sh
build/release/tallycast bench scenarios/dense-100.toml
```

The figures are for commit 5c5bd2d, as root, on one virtual machine with 32 AMD EPYC cores (family 26, AVX-512), folders on its
disk, and signatures and `fsync` on. Every run at full length is given. The host has other tenants, and one binary's CPU cost
varied by a quarter within the hour. No run had a wrong total, a false fresh answer, a false flag or a missed flood.

`box-400` and `dense-100` run whole. `kestrel-sample` is a sample: all 400 replicas publish, and 8 subscribe.
Kestrel's whole load, with all 400 subscribing, has not been carried.

## Load

Misses are in bold. Where there are two sets of three runs, the second came 20 minutes after the first began.

| | target | `box-400` | `dense-100` | `kestrel-sample` |
| --- | --- | --- | --- | --- |
| Replicas, prefixes a tick | | 400, 64 | 100, 1,000 | 400, 1,000 |
| Flag p99, ms | 25 | **28.0, 51.6, 48.5**; 21.2, **25.8, 25.7** | 17.4, 17.5, 18.2 | 18.8, 18.8, 19.9; 18.9, 18.8, 18.8 |
| Flag p50, ms | | 19.0 to 21.2 | 16.7 to 16.9 | 17.4 to 18.0 |
| Apply p99, ms | 5, first two | **5.8, 13.7, 7.8; 5.3, 5.6, 5.8** | 2.3, 2.3, 2.7 | 3.8 to 4.9 |
| Acknowledgment p99, ms | 15, first | 10, **19**, 14.6; 10, 10, 10 | 11, 9, 14 | 14, 15, 21; 18, 75, 77 |
| Fresh share | 0.999 | Above it, but once **0.9987** | 1, 1, 1 | 1, 1, 1; **0.998, 0.987, 0.988** |
| Million deliveries a second | 15.5, first | 15.8 to 16.1 | 3.7 | 1.2 |
| A subscriber's cores | 0.35, last | 0.050 to 0.056 | 0.11, 0.11, 0.13 | 0.29, 0.29, **0.36**; 0.29, 0.27, 0.27 |
| Its MiB | 256, last | 87 | 114 | 182 to 184 |
| Its Mbit/s | 1,500, last | 206 | 372 | 1,405 to 1,416 |
| Switches' cores | 4, first | 3.7 to 4.0 | 2.4 to 2.7 | 3.2 to 3.9 |

**`box-400` meets its targets only while the host is fast.** These runs took 24 to 27 of the 32 cores, mostly waiting for memory.
When the same work takes 22, the flag p99 is about 20 ms and the apply p99 about 5, as in the [runs beside the brokers](peers-0.3.0.md).
Much past 27 the replicas are [overloaded](../../docs/internals/overload.md).

`kestrel-sample`'s two worst fresh shares come from the first 0.3 s of traffic, when the load jumps from nothing to full. The third
comes from one stall of under 50 ms. Neither has been traced.

An entry takes 30.3 bits, against an estimated entropy of 26.8 (`build/release/merge_benchmark`). The counts alone hold
590 Mbit/s of Kestrel's stream, so 300 Mbit/s would take a partial subscription.

## Faults

| scenario | meets its `[expect]` | flag p99, ms | worst flag, ms | fresh share | catch-up, ms |
| --- | --- | --- | --- | --- | --- |
| `failover` | 3 of 3 | 19.5, 22.0, 20.2 | 26.4, 26.0, 29.2 | above 0.9999 | 586, 589, 460 |
| `lossy` | 3 of 3 | 27.4, 26.6, 28.7 | 28.8, 27.1, 29.4 | above 0.9998 | |
| `eviction` | 3 of 3 | 16.8, 16.6, 16.6 | 20.8, 16.6, 16.9 | 0.979 | 14, 13, 20 |
| `margins` | 3 of 3 | 27.0, 26.8, 26.9 | 27.0, 26.8, 27.0 | above 0.9999 | |
| `partitions` | 3 of 3 | 19.0, 22.8, 21.6 | 22.0, 29.2, 34.8 | 0.978 | 439, 434, 469 |
| `far-sites` | 3 of 3 | 46.5, 46.4, 46.5 | 46.6, 46.4, 46.5 | 0 | |

`lossy` repairs with 0.65 times the bytes lost. `far-sites` is too far to be fresh, and says so.

## Scale

`bench/micro/scale.sh` runs `box-400`'s traffic for each replica, once for 4 s at each size.

| replicas | prefixes | flag p99, ms | apply p99, ms | a subscriber's cores | MiB | Mbit/s | switches' cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 50 | 2 million | 16.2 | 1.1 | 0.037 | 85 | 28 | 1.4 |
| 50 | 20 million | 16.3 | 1.1 | 0.035 | 429 | 29 | 1.4 |
| 100 | 2 million | 17.0 | 1.8 | 0.038 | 85 | 51 | 1.8 |
| 200 | 2 million | 18.7 | 3.4 | 0.037 | 85 | 100 | 2.0 |
| 300 | 2 million | 20.4 | 4.1 | 0.044 | 85 | 149 | 2.8 |

Two more single runs of 4 s had exact totals and missed no flood:

| scenario | flag p99, ms | apply p99, ms | fresh share | a subscriber's cores |
| --- | --- | --- | --- | --- |
| `box-400` with 1,000 replicas at 200 Gbit/s and a limit of 5, sampled by 20 subscribers | 20.6 | 4.0 | 1 | 0.09 |
| `smoke` with 44,000 of 2 million prefixes in each tick of its 8 replicas, at 24 Gbit/s and a limit of 5 | 22.4 | 6.6 | 1 | 0.36 |

With more such ticks than the subscribers can merge, publishers [hold the light entries back](../../docs/internals/overload.md).

## Distance

The same script, with 20 replicas. The witnesses are as far from the switches as the replicas are.

| round trip to the switch, ms | 4 | 6 | 8 | 10 |
| --- | --- | --- | --- | --- |
| Fresh share | 1 | 1 | 0.998 | 0 |
| Flag p99, ms | 20.5 | 22.3 | 24.4 | 26.6 |

So the 20 ms bound reaches to a round trip of 8 ms, or about 800 km of fibre. Larger clusters have longer batches, and
lose a few milliseconds of that. Farther sites get exact totals and flags, marked stale with their true age.

## Against the baseline

The baseline is 29ca090, the first commit with the whole path and the benchmark. It merges each entry on arrival. The two ran
alternately, three times each for 4 or 6 s, on a slower machine that ran nothing else: 32 virtual AMD EPYC cores of family 25, with no
AVX-512. There, the three large scenarios overload both, and both miss their floods. Those rows are for the earlier commit f465796.

| | | baseline | now |
| --- | --- | --- | --- |
| `box-400` cut to 100 replicas | flag p99, ms | 85.5, 67.0, 59.3 | 17.3, 17.3, 17.4 |
| | fresh share | 0.05, 0.09, 0.18 | 1, 1, 1 |
| | a subscriber's cores | 0.169, 0.161, 0.167 | 0.057, 0.054, 0.057 |
| `box-400` | apply p99, s | 15.5, 10.6, 10.4 | 2.9, 2.6, 2.6 |
| `dense-100` | apply p99, s | 5.8, 5.5, 4.7 | 2.4, 1.8, 3.0 |
| `kestrel-sample` | apply p99, s | 17.4, 17.6, 17.0 | 0.45, 1.8, 0.40 |

The baseline had not converged on `kestrel-sample` when its totals were compared.

## Sizing

| | allow |
| --- | --- |
| A subscriber's processor | 0.04 core, plus 0.007 for each million entries a second, and twice that on older processors. Keep its core under 60% busy. |
| Its memory | 24 bytes for each key, 1.6 times `replica_retain_bytes`, and 30 MiB. |
| Its bandwidth | 35 Mbit/s for each million entries a second in full ticks, and up to 80 in small ones. |
| A switch or leaf | The stream times its ports. Past what one link carries, add [leaves](../../docs/deploy.md#sizing). |
| A witness | The stream, written and synced: 180 MB/s and 0.6 core at 40 million entries a second. |
