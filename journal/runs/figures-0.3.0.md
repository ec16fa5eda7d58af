# The figures of release 0.3.0

These were the manual's figures at release 0.3.0, when flags still waited on the stream of updates. They stay here for comparison.
[fleet-0.3.0.md](fleet-0.3.0.md) has that release's runs across machines, and [peers-0.3.0.md](peers-0.3.0.md) those against Valkey and NATS.

Two things flatter them. Several scenarios were run with `--aggregators 3` in place of their own `aggregators = 0`, as marked. And the machine was a fast one:
on a slower one, the same release missed most floods in `kestrel`, `spray` and `low-limit`. [narrower-excuses.md](../narrower-excuses.md) has runs under today's stricter benchmark.

## Method

```sh
build/release/tallycast bench scenarios/kestrel.toml
```

Unless a section says otherwise, the figures are for commit c1b6a73, as root, on one virtual machine with 32 AMD EPYC cores
(family 26, AVX-512) that ran nothing else, with signatures and `fsync` on. The host has other tenants, and one binary's CPU cost
varies by a quarter within the hour. None of these runs had a wrong total, a false fresh answer, a false flag or a missed flood.
Misses are in bold.

## Kestrel's whole load

In `kestrel`, 400 replicas each publish 1,000 of 2 million prefixes every 10 ms, and all 400 take sums. A run lasts 60 s, and
the active switch is killed half way.

| | target | each run |
| --- | --- | --- |
| Flag p99, ms | 25 | **35.5, 31.7, 32.7** |
| Flag p50, ms | | 22.2, 22.5, 21.5 |
| Worst flag, ms | 50 | **60.6**, 39.4, **199** |
| Fresh share | 0.999 | **0.990, 0.994, 0.984** |
| Read p99, ms | 10 | 9.2, 6.4, **14.4** |
| A replica's cores | 0.05 | 0.029, 0.030, 0.028 |
| Its MiB | 128 | 96, 96, 100 |
| Its Mbit/s | 150 | 70, 70, 71 |
| Cores of the whole cluster | | 21.5, 22.1, 21.0 |

**The flag p99 and the fresh share miss their targets on one machine.** Every flag wakes 400 replicas, which queue for the cores that
the publishers leave. A quarter of the cluster, at the same load for each replica, flags in 18 to 20 ms. The flag of 199 ms came in
one stall, 20 s before the switch failed, whose cause is not known.

## Scale

Each row is one run of 6 or 8 s of `kestrel`, with no fault.

| change | flag p99, ms | fresh share | a replica's cores | MiB | Mbit/s |
| --- | --- | --- | --- | --- | --- |
| 100 replicas that take only rates | 17.6 | 1 | 0.028 | 35 | 1.2 |
| 100 replicas and 20 million prefixes | 19.6 | 0.9999 | 0.054 | 459 | 97 |
| 2,900 prefixes a tick | 67 | 0.875 | 0.043 | 91 | 62 |

The last row is an overload. The cluster still carried 40 million entries a second, and held the light ones back for up to 6 s.

`box-400` has 400 replicas that each take every update, and it fills the machine. In one run of 6 s its flag p99 was **234 ms** and
its fresh share **0.74**. Release 0.2.0 gave 84 ms and 0.98 just before, with a benchmark that keeps no survey of the busiest keys.
Clusters of that size need aggregators.

## Faults

Each row is one run. Those marked † have `--aggregators 3`, and ran on the slower machine of the [comparison below](#against-earlier-commits).
Those marked ‡ have that option too, and ran at commit 384b55a beside other light work.

| scenario | meets its `[expect]` | flag p99, ms | worst flag, ms | |
| --- | --- | --- | --- | --- |
| `kestrel-faults` | **No** | **34.8** | 41.8 | Its limit for the p99 is 30 ms. |
| `failover` † | Yes | 22.2 | 25.7 | |
| `partitions` † | Yes | 21.4 | 24.9 | |
| `many-topics` † | Yes | 19.1 | 22.7 | |
| `eviction` † | Yes | 17.7 | | |
| `margins` † | Yes | 28.8 | | |
| `far-sites` † | Yes | 48.8 | | It is too far to be fresh, and says so. |
| `lossy` ‡ | All but the least number of datagrams lost | 31.5 | | |
| `carpet` ‡ | Yes | 27.8 | | |
| `spray` ‡ | **No** | 32.1 | **107** | The fresh share was 0.945, and the backlog drained in 9 s. |

## Distance

`regional` has 100 replicas that take sums at a round trip of 12 ms, or about 1,200 km of fibre. One run met its `[expect]`, with a
flag p99 of 30.3 ms, a fresh share of 0.9993 and 0.069 core for each replica. Longer round trips were not measured with sums.

For replicas that take updates, the 20 ms bound reaches to a round trip of 8 ms. That was measured at release 0.2.0 with 20 replicas,
whose fresh share was 0.998 at 8 ms and 0 at 10 ms. Farther sites get exact totals and flags, marked stale with their true age.

## Against earlier commits

The baseline is 29ca090, the first commit with the whole path and the benchmark. Old and new ran alternately, three times each, on a
slower machine that ran nothing else: 32 virtual AMD EPYC cores of family 25, with no AVX-512.

| `box-400` cut to 100 replicas | baseline | taking updates | taking sums |
| --- | --- | --- | --- |
| Flag p99, ms | 460, 427, 1,076 | 24.3, 18.4, 20.4 | 18.6, 20.6, 19.2 |
| A replica's cores | 0.13 to 0.15 | 0.085 | 0.025 |
| Its Mbit/s | | 51 | 12 |

The larger scenarios overload that machine. These runs of 8 s compare release 0.2.0 (d90a92f) with commit ec8d4ae.

| | floods missed by 0.2.0 | floods missed by ec8d4ae | its flag p99, ms |
| --- | --- | --- | --- |
| `dense-100` | 83 to 86 | 0 | 102, 89, 83 |
| `kestrel-sample` | 75 to 90 | 0 | 71, 97, 103 |
| `box-400` | **Nearly all** | **Nearly all** | |
| `kestrel` | It cannot run it. | **60 to 70 of 90** | |

In the last two rows the nodes themselves are short of processor time, which holding entries back cannot cure. Witnesses and aggregators have
a higher priority at c1b6a73. With it, `kestrel` confined to 18 of the faster cores missed no flood, at a flag p99 of 440 ms.

## Sizing

| | allow |
| --- | --- |
| A replica that takes sums | 0.05 core, 100 Mbit/s, and 20 bytes for each key plus 55 MiB. |
| A replica that takes only rates | 0.03 core, 2 Mbit/s and 35 MiB. |
| The processor of a replica that takes updates | 0.05 core, plus 0.007 for each million entries a second, and twice that on older processors. Keep its core under 60% busy. |
| Its memory | 24 bytes for each key, 1.6 times `replica_retain_bytes`, and 50 MiB. |
| Its bandwidth | 35 Mbit/s for each million entries a second in full ticks, and up to 80 in small ones. |
| An aggregator | 1.3 cores at 40 million entries a second. |
| A witness | The stream, written and synced: 180 MB/s, 0.8 core and 800 MiB at 40 million entries a second. |
| A switch or leaf | What its ports take, added up. Past what one link carries, add leaves. |

## Inputs

Four replicas on loopback with 2 million prefixes, on a quiet 32-core AMD EPYC virtual machine. Each row is one run, and
the script checks every count. It needs root, for its network namespace.

```sh
tests/hosts/isolated.sh /usr/bin/python3 $PWD/tests/cluster/measure_inputs.py /var/tmp/lists
```

Traffic goes to one replica for 3 s, spread evenly over 50,000 prefixes. A client reads a total there every 5 ms. The
CPU is all of that replica's, reads included. Nothing was dropped, and no read was stale.

| source | a second | cores | slowest read |
| --- | --- | --- | --- |
| Capture on a veth pair | 100,000 frames | 0.08 | 4 ms |
| | 970,000 frames | 0.25 | 4 ms |
| sFlow, 8 samples in a datagram | 20,000 samples | 0.06 | 2 ms |
| | 200,000 samples | 0.14 | 2 ms |

| a shuffled prefix file, 86% IPv4 | 2 million prefixes | 20 million |
| --- | --- | --- |
| `init` from text | 0.38 s | 4.0 s |
| `init` from gzip | 0.47 s | 5.1 s |
| `check`, which loads the packed list as a replica does | 0.04 s | 0.27 s |

A list takes about 10 bytes of memory for a prefix, and the lookup table of a replica with a source 13 more.

| until all four replicas use it | 1 prefix | 4,000 | 40,000 |
| --- | --- | --- | --- |
| `prefixes add` | 0.12 s | 0.14 s | 0.30 s |
| `prefixes retire` | 0.10 s | 0.17 s | 0.41 s |

No read was stale meanwhile, and the slowest took 8 ms.

## The packet path

One core of a 32-core virtual machine; g++ 12, release build. The first two rows are of three runs, and the others of nine. Most of the time
goes on cache misses in the lookup, which vary widely on a shared host.

```sh
build/release/packet_path_benchmark routing-table.txt.gz
```

The table is a full one from February 2023, with 901,899 IPv4 and 160,147 IPv6 prefixes. Frames are 64 bytes and already in memory,
and every prefix is equally likely. Collecting the adds is the replica's work and is not included.

| step | median | range |
| --- | --- | --- |
| `Adder::add` | 1.9 ns | 1.90 to 1.95 |
| `Adder::add` once its queue is full | 15 ns | 13 to 17 |
| Parse, match, sample and add, IPv4 | 16.8 million packets/s | 9.3 to 32.8 |
| The same, IPv6 | 12.3 million packets/s | 9.9 to 17.6 |

The slowest list tried, 2 million random IPv6 hosts inside one /48, runs at 5.1 million packets/s.

## HTTP calls

From `/usr/bin/python3 tests/cluster/measure_service.py`: 2 million prefixes, every total above
zero, 4 replicas and no other traffic, on loopback, on a quiet 32-core AMD EPYC virtual machine. Each figure is from one 1 s run of
wrk over kept connections.

| call | connections | median, p99 and calls a second with updates | the same with sums |
| --- | --- | --- | --- |
| Totals of 1 prefix | 1 | 0.08 ms, 0.17 ms, 11,000 | 0.30 ms, 0.49 ms, 3,300 |
| Totals of 1 prefix | 16 | 0.16 ms, 0.36 ms, 54,000 | 1.4 ms, 4.2 ms, 11,000 |
| Totals of 1,000 | 1 | 1.1 ms, 1.3 ms, 930 | 2.4 ms, 3.3 ms, 410 |
| Publish of 1 | 1 | 10 ms, 11 ms, 100 | 10 ms, 14 ms, 99 |
| Publish of 1 | 256 | 9.5 ms, 30 ms, 24,000 | 13 ms, 33 ms, 17,000 |
| Publish of 10,000 | 1 | 20 ms, 31 ms, 48 | 30 ms, 42 ms, 33 |
| `/v1/alerts`, 3,000 active | 1 | 22 ms, 36 ms, 40 | 39 ms, 46 ms, 25 |
| `/v1/alerts`, 30,000 active | 1 | 220 ms, 250 ms, 4 | 300 ms, 330 ms, 3 |
| The same with `count=20` | 1 | 1.4 ms, 13 ms, 590 | 6.7 ms, 15 ms, 140 |
| `/v1/status` | 1 | 0.14 ms, 0.23 ms, 6,900 | 0.38 ms, 0.60 ms, 2,600 |
| `/metrics` | 1 | 0.15 ms, 0.22 ms, 6,400 | 0.16 ms, 0.25 ms, 6,000 |

A publish waits for the next 10 ms tick, so to publish more, put more in a call or use more connections.

Too many prefixes in a read were refused in 1.5 ms, too many items in a publish in 11 ms, a body of 10 MiB in 15 ms, and overlong headers in 9.8 ms.
The slowest malformed body tried, 1 MiB of nested brackets, took 88 ms.

## Reloading

`tallycast reload` on four replicas with 2 million prefixes, by the script that times the inputs. A
replica prepares the rules while it runs on, and stands still only to mark the members of sums and of stricter groups.

| rules | reload | slowest read meanwhile |
| --- | --- | --- |
| 1,000 groups of 10 prefixes, each with a sum | 0.08 s | 2 ms |
| 10,000 such groups | 0.43 s | 12 ms |
| One group of all 2 million | 0.24 s | 9 ms |
| The same with a sum | 0.25 s | 297 ms |

`tallycast check` refuses a file of over 16 MiB in 0.04 s.

## Time to start

With 2 million prefixes and no traffic, by the script that times the HTTP calls. Each node is killed and
started five times. The totals are random, of 40 and 30 bits, which makes a snapshot of 20 MB.

| start | median | range |
| --- | --- | --- |
| A replica with an empty folder, to its first totals, all of them zero | 155 ms | 67 to 308 |
| The same, with none zero | 260 ms | 246 to 273 |
| The same, taking sums | 370 ms | 357 to 378 |
| A witness with its disk, until ready | 200 ms | 167 to 222 |
| A witness with an empty folder | 396 ms | 345 to 461 |
| `up` with nine nodes, from a shuffled prefix file, once | 1.34 s | |

Resharding 2 million prefixes took about 5 s.
