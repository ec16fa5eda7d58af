# Release 0.3.0 across machines

This was the manual's page on large clusters at release 0.3.0. [deploy.md](../../docs/deploy.md#sizing) keeps its advice.

`kestrel-fleet` passed on 65 machines in three runs of three: 400 replicas and 40 million entries a second, while a switch, a leaf and an
aggregator failed. No flood was missed, and the flag p99 was 27 to 28 ms. Those runs used datagrams of up to 59,000 bytes.
`fleet-400` passed with an MTU of 1,500 and one shard. `thousand` does not fit this network.

## Sizing

The table is for ingresses of 3 Gbit/s that see 1,000 prefixes in a tick, out of 2 million. Each entry takes about 4.5 bytes, so the
*stream* is 3.6 Mbit/s for each ingress. Figures in *italics* are extrapolated. The others were measured below, and have no margin.

| ingresses | 50 | 400 | 1,000 |
| --- | --- | --- | --- |
| Million entries a second, and the stream | 5; 180 Mbit/s | 40; 1.5 Gbit/s | *100; 3.7 Gbit/s* |
| Shards | 1 | 3 | *4* |
| Witnesses, and as many aggregators | 3 | 9 | *12* |
| Each of those receives | 180 Mbit/s | 530 Mbit/s | *950 Mbit/s* |
| A witness's cores and memory | 0.4, 180 MiB | 0.6, 270 MiB | *0.7, 600 MiB* |
| Its disk writes and syncs, without checkpoints | 23 MB/s | 60 MB/s | *115 MB/s* |
| An aggregator's cores and memory | 0.4, *450 MiB* | 0.7, 450 MiB | *0.9, 900 MiB* |
| All switches together send the stream six times | 1.1 Gbit/s | 9 Gbit/s | *22 Gbit/s* |
| Switches, if each can send 2 Gbit/s | 2 | 16 | More than the limit of 16 |
| Switches, if each can send 10 Gbit/s | *2* | *3* | *6* |
| Cores of all switches and leaves | 2 | 18 | *45* |
| A replica's cores and memory | 0.04, 85 MiB | 0.04, 110 MiB | *0.05, 120 MiB* |
| It receives | 53 Mbit/s | 80 Mbit/s | *90 Mbit/s* |
| Machines beside the ingresses | 3 | 40 | *40, with 10 Gbit/s* |

- **Leave room on the switches' links,** in [datagrams](#ordinary-datagrams) as well as bytes. One that drops stamped updates causes repairs at
  every witness and aggregator, from which a large cluster may not recover.
- **Use leaves for the rollups.** One switch sends each shard's rollups to all its ports, at up to 75 Mbit/s for all shards together. So
  50 replicas with no leaves need 3.5 Gbit/s from it. Give each site or crowded host a leaf. Past about ten, add a first tier: a
  `[[leaf]]` with `leaf = N` takes its frames from leaf N.
- **Give a host with many replicas a second leaf.** Without one, a host with 14 missed floods while its leaf was dead.
- A witness's disk needs little space, since a checkpoint replaces the log every 128 MiB. It must sustain the writes, and their syncs
  decide how soon an update is saved.

## Figures

The hosts were virtual machines with 8 cores. Their network is tunnelled through their own cores, with round trips of about 2 ms. One
sends about 2 Gbit/s or 130,000 datagrams a second. Speeds vary between machines and runs, and times between two are uncertain by 2 to 6 ms.
No run had a false fresh answer or a false flag, and every run that came to rest had exact totals.
[The journal](../fleet-storms.md) has the runs of earlier builds.

### Kestrel

```sh
tallycast bench scenarios/kestrel-fleet.toml --hosts "$HOSTS" --host-index "$I" --key-file bench.key \
    --service-hosts 40 --shards 3 --switches 16 --first-tier 6 --leaves 62 --set trunk_bytes=59000
```

Each switch, witness, aggregator and leaf of the first tier had a host. The other 25 had 16 replicas and two leaves each.
**The MTU was 60,000, and frames shared datagrams of up to 59,000 bytes on the way to a leaf, a witness or an aggregator.**

| build | 9340a2c | 9340a2c | c8faf05 |
| --- | --- | --- | --- |
| Floods missed, of 762 | 0 | 0 | 0 |
| Flag p50, p99 and worst, ms | 23.6, 27.3, 39.1 | 23.7, 28.4, 31.4 | 23.9, 27.7, 29.1 |
| The worst came | With no fault, as reads also turned stale; not traced | While the switch was dead | Just after the switch returned |
| Fresh share | 0.9990 | 0.9990 | 0.9993 |
| Million entries a second | 40.1 | 40.1 | 39.9 |
| Share of entries held back for a while | 0.5% | 0.4% | 1.1% |
| Converged after, ms | 442 | 487 | 454 |
| A replica's cores, and Mbit/s | 0.042, 80 | 0.043, 80 | 0.042, 80 |

The sizing for 50 ingresses is from one run of the same traffic for 20 s, with no faults, no datagram over 1,472 bytes, and a leaf on each of
seven hosts. Its flag p99 was 21.6 ms. With no leaves, the switch's link overflowed, and it was 63 ms.

### Ordinary datagrams

These runs of `fleet-400` had **an MTU of 1,500 and no datagram over 1,472 bytes**, with build c8faf05 and `--switches 16`. One shard had
43 hosts and `--service-hosts 27 --first-tier 5`. Two had 54 and `--service-hosts 34 --first-tier 6`.

| shards | prefixes in a tick | seconds; a switch is lost at 30 | floods missed | flag p99 and worst, ms | fresh share | million entries a second |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 200 | 60 | 0 of 762 | 27.8, 48 | 0.9993 | 8.1 |
| 1 | 200 | 60 | 0 of 762 | 30.1, 157 | 1.0000 | 8.1 |
| 1 | 400 | 8 | 0 of 90 | 23.8, 24 | 0.998 | 16.1, with 1.4% held back for a while |
| 2 | 200 | 60 | 674 of 762 | 1,018, 1,018 | 0.09 | 0.7 |

So 16 million entries a second is the most that was seen to hold. With the same datagrams on the larger MTU, 600 prefixes did not: with ten switches, a quarter
of the entries were held back. The worst flags were not traced.

What gives is datagrams a second, not bytes. Without `trunk_bytes`, every receipt is a datagram of its own to every witness, aggregator and
leaf, and each shard adds as many again. With two shards the switches tried to send 300,000 to 400,000 a second, and **the cluster collapsed and
stayed so**. Add shards only where the switches' hosts have that room, or the path carries larger datagrams.

### What shards carry

These runs of 6 s had `kestrel-fleet`'s traffic from 100 equal replicas, ten of them subscribing, with 8 topics, no faults and
**`trunk_bytes = 59000`**. Each is one run, and those with one or two shards had builds from shortly before c8faf05.
None missed a flood. Loads are in millions of entries a second.

| shards | switches | load, and the share of it that was held back | greatest with under 1% | what gives |
| --- | --- | --- | --- | --- |
| 1 | 6 | 20: none; 25: 27%; 30: 0.02%; 40: 0.04%; 50: 22% | 40 | |
| 1 | 14 | 40: 19%; 50: 18% and 35%; 60: 15% | | Most likely the aggregators, which pass a core each while their reads slow down. |
| 2 | 14 | 60: 5%; 80: 0.4%; 100: 2.7%; 120: 13% | 80 | The same. |
| 4 | 16 | 100: none; 120: none; 160: 3.2% | 120 | The same, and each switch sends 1.7 Gbit/s. |
| 8 | 16 | 120: 26% | Not found | Not traced. There can be no more switches, and twice as many witnesses send through them. |

So four shards carried three times what one did, and eight did not reach the six times that was the aim. With four and eight there were four leaves in
the first tier. Without them, four shards passed only 50 of 160 million.

One slow moment of a host makes publishers hold counts back for a few seconds, which is why a smaller load can do worse than a larger.

### A thousand replicas

Both runs had 100 hosts, 16 switches, ten leaves in the first tier and **`trunk_bytes = 59000`**, and lasted 6 s, with no fault.

| prefixes in a tick | other settings | million entries a second | floods missed | flag p50 and worst, ms | fresh share | a replica's cores and Mbit/s |
| --- | --- | --- | --- | --- | --- | --- |
| 500 | 3 shards, `switch_batch_ms = 1` | 50.1 | 0 of 64 | 30, 140 | 0.991 | 0.038, 88 |
| 1,000 (`thousand`) | 4 shards | 9.4 of 100 | 64 of 64 | | 0.011 | 0.11, 306 |

At 500 prefixes a switch's host already received up to 157,000 datagrams a second. At 1,000 the switches' hosts dropped datagrams, repairs
added to the load, and **the cluster had not recovered 20 s after the traffic stopped**.

### Partitions and power loss

`tests/hosts/watch.py` publishes through every replica's HTTP call while you inject faults. It checks that fresh answers are whole and that no
answer loses a saved publish, and at the end that each publish is in each replica's totals once, or not at all if it was refused.

One run had 12 machines, with two shards, four switches, two leaves and five replicas that took sums, under about 350 publishes a second.
It had six partitions, two of them one-way, and a power loss at one witnesses' host. Then every machine lost power three times, and once the
replicas' folders and one witness's in each shard were emptied too. A power loss dropped unsynced writes; the disks' own caches were not tested.

| saved | of those, lost or doubled | refused | of those, applied | unknown | fresh reads | false | answers that went back |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 28,076 | 0 | 2,857 | 0 | 37 | 10,699 | 0 | 0 |

That run had a build from shortly before cbdf243. It did not judge flags, stamps or the time to converge.
