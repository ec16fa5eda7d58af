# A fair peer: a broker with three subscribers that sum

The [first comparison](runs/peers-0.3.0.md) had every replica take every tick from Valkey or NATS. Nobody would build that at 400 replicas, and it set Tallycast's aggregators against plain fan-out.
A throwaway trial gave the brokers a summing tier, and they beat release 0.4.0 on time, cores and load. That tier has now replaced the fan-out, whose code and plots are in commit f3bbbbb.

Replicas publish each tick to a server. Three summers each merge every tick, and publish the keys that pass the limit. A replica takes the first copy of a flag, and keeps no totals.

## What each side does

| | Tallycast, with `--rates-only 400 --no-reads` | Valkey, NATS | JetStream |
| --- | --- | --- | --- |
| Signs and verifies | Yes | No | No |
| Saves | On two of three disks, with `fsync` | No | In three servers' files, with no `fsync` |
| Repairs a loss | Yes | No. With two ways it has a second copy. | No |
| Clocks | Each off by up to 0.5 ms | Perfect | Perfect |
| Detector | The deployed one, with its monitor | One limit on bytes | The same |
| Totals checked | None, since no replica keeps any. Its acknowledged entries are counted. | Every key, at each summer | The same |

The brokers get the same tape, tick phases, sorting, coding and merge as Tallycast, and the same judge checks their flags. Their publishers, summers and servers run in real time, and their client
allocates nothing for a message. A summer meters only the entries above 0.08 of an even share of the limit.

**The summers have a meter of their own,** with 15 sliding windows in one cache line for each key. The trial fed the product's meter, but that now takes dated signals, which a broker's user
would not make. Coding each tick twice would have charged the brokers for Tallycast's design. On `margins`, the floods of 1.15 times the limit had a flag p50 of 27.3 ms over Valkey and 26.5 over
Tallycast, and neither missed one or raised a false flag.

## Brokers that save

With `--fsync`, JetStream syncs at three servers, and stores 25 ticks as one message. For Valkey, each replica also appends its tick to a stream at two of six further servers, with `appendfsync always`, and it is saved once both have answered.
Their logs are never compacted, while witnesses make checkpoints. A first draft let the six servers that publish save too, and gave them all one log folder by mistake. Its runs are void.

These are rounds of 15 s at Kestrel's load, with Valkey 9.1.0 and NATS 2.10.27, on 32 EPYC cores of family 25. The first three are of commit 8c2358e2, and the others of 2913d9e3.
In the fourth, the cores waited for their host about 30 times as long as in any other. No system missed a flood or raised a false flag.

| | flag p99, ms | cores | million entries saved a second | ack p99, ms |
| --- | --- | --- | --- | --- |
| Tallycast | 21, 20, 19; 54, 20, 20 | 16.5, 15.9, 15.8; 23.4, 15.5, 15.0 | 40, 40, 40; 38, 40, 40 | 30, 21, 21; 711, 21, 21 |
| Valkey, each tick twice | 55, 50, 23; 271, 24, 22 | 13.8, 12.9, 12.1; 16.2, 12.4, 11.9 | None | |
| The same, with `fsync` | Void; 136, 43, 42 | 24.1, 17.3, 17.5 | 39, 40, 40 | 1,021, 340, 200 |
| JetStream with `fsync` | 132, 36, 34; 517, 45, 31 | 21.2, 20.5, 19.8; 24.6, 19.9, 19.6 | 24, 26, 31; 3, 35, 30 | 7,481, 7,070, 4,990; 16,722, 3,840, 5,278 |

So Tallycast flags soonest, and takes fewer cores than either broker that saves. Valkey takes a fifth fewer if it saves nothing. Only one arrangement of the saving Valkey was tried at this size.

Debian 12's NATS is too old to sync. The program in Debian 13's package runs there too, once `dpkg-deb -x` has unpacked it.

```sh
bench/peers/compare.py --valkey ~/valkey/bin/valkey-server --nats ~/nats/usr/sbin/nats-server --conditions steady --seconds 15 \
  --systems tallycast valkey-twice valkey-fsync jetstream-fsync
```

## The servers' priority

These are single runs of `kestrel` for 4 s, on a 32-core machine that other work kept full. They show that the tier works at full size, and are not results.

| | flag p99, ms, at nice -19 | cores | flag p99, ms, in real time | cores |
| --- | --- | --- | --- | --- |
| Valkey, four servers | 35 | 9.5 | | |
| Valkey, each tick to two of six | 51, 50 | 11.8, 11.4 | 29 | 14.7 |
| NATS, four servers | 125 | 10.2 | 29 | 12.4 |
| JetStream, three streams | 621, and a third saved in time | 11.8 | 37 | 19.0 |
| JetStream, 25 ticks a message | 140 | 14.3 | | |

Real time is the default, because Tallycast's switches have it. It costs the brokers cores, probably because a server that waits for a core gathers larger batches. So a claim about
cores should be checked against `--no-real-time` too.

## Running it

Run it as root on a quiet machine with 32 cores and 64 GB. `./dev test -R peers` builds the program and installs Debian's Redis and NATS.

```sh
micromamba create -y -p ~/valkey -c conda-forge valkey-server
bench/peers/compare.py --valkey ~/valkey/bin/valkey-server --nats ~/nats/usr/sbin/nats-server
```

The systems take turns, three times for 30 s, when steady, when a server or switch dies, and under a spray. Then each climbs a ladder of loads. A load is held if nothing is wrong, the flag p99 is
under 50 ms, and 97% of the entries are carried within a second of the end. For a system that saves, that means acknowledged. `--systems`, `--conditions` and `--repeats` shorten it, `--resume` continues it, and
`--dir` puts the witnesses' and JetStream's files elsewhere. An acknowledgment from JetStream is read at the next tick, which saves a wake-up and adds up to 10 ms to its time.
