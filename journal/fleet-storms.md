# Kestrel on separate machines: the control traffic was the load

With aggregators, `fleet-400` passed on 34 machines at once, and `kestrel-fleet` collapsed in every layout that we tried. More switches
and more shards made it worse, which should have been the clue. We blamed the stream's bandwidth, and it was never what gave.
[fleet-0.3.0.md](runs/fleet-0.3.0.md) has the results and describes the machines.

## How we knew

The report adds up each role, so it hid which host was in trouble. We sampled each host's packets and bytes every second. With 12 switches
and 3 shards, a switch should have received 17,000 updates a second. It received 130,000 datagrams, and each witness sent 120,000.
The switches stamped 7.6 million frames for 1.3 million updates.

| cause | why it fed itself | change |
| --- | --- | --- |
| A replica sent Hellos to every switch in every shard, and probed them all when one receipt was late. | 400 × 3 × 12 contacts, each probing every 4 ms, made more receipts late. | A replica that takes sums keeps up with its own switch and the next. The rest share the Hellos of one. |
| Any node that had moved, or missed a switch, asked all witnesses for a copy of the receipts through its own switch. | A few such nodes were enough to have every receipt sent twelve times to every leaf. | Only nodes that subscribe at the switches ask, and only a witness that uses the avoided switch obeys. |
| Witness 0 of every shard used switch 0, and all rollups used the last switch. | That switch sent 3.6 Gbit/s, and dropped. | They are dealt by their number in the whole cluster. The shards share one pace for rollups. |
| Every tick sent a manifest in every shard. | No replica needed one. | None is sent unless some replica takes updates. |
| All of a dead switch's senders moved to the next one. | It then had twice the load. | Each tries the others in its own order. |

## Every run of `kestrel-fleet`

All had `trunk_bytes = 59000`. Runs of 60 s include the three faults. No run that came to rest had a wrong total, and none had a false
fresh answer or a false flag. Times are in ms.

| # | s | hosts | shards, switches, first tier | change | missed floods | flag p99 | worst | fresh | million entries a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 8 | | 2, 6, 0 | 501f623 | 49 of 90 | | | | |
| 2 | 8 | 52 | 2, 8, 0 | Batches of 2 ms | 0 of 90 | 160 | 160 | 0.52 | 17.5 |
| 3 | 8 | 52 | 4, 8, 0 | No report | | | | | |
| 4 | 8 | | | 500 prefixes a tick | 0 of 90 | 938 | 938 | 0.03 | 8.2 |
| 5 | 6 | 52 | 3, 12, 0 | Batches of 1 ms; stopped after 2 minutes | | | | | |
| 6 | 6 | 52 | 3, 12, 6 | Batches of 1 ms | 36 of 64 | 994 | 994 | 0.16 | 6.4 |
| 7 | 6 | 64 | 3, 12, 6 | The first four changes, with one switch for all detours; 14 replicas a host, from 25 | 0 of 64 | 32 | 32 | 0.9998 | 39.7 |
| 8 | 60 | 64 | 3, 12, 6 | The default batch | 17 of 762 | 213 | 910 | 0.9997 | 38.5 |
| 9 | 60 | 65 | 3, 16, 6 | The fifth change, and two leaves a host; the fault struck an idle one | 0 | 34.2 | 42 | 0.9998 | 38.4 |
| 10 | 60 | 65 | 3, 16, 6 | It struck a home leaf, as from here on | 0 | 41.7 | 45 | 0.9990 | 38.2 |
| 11 | 60 | 65 | 3, 16, 6 | 9340a2c: only a witness on the avoided switch makes a detour | 0 | 27.3 | 39 | 0.9990 | 40.1 |
| 12 | 60 | 65 | 3, 16, 6 | The same | 0 | 28.4 | 31 | 0.9990 | 40.1 |
| 13 | 60 | 65 | 3, 16, 6 | c8faf05: fewer probes of a slow switch | 0 | 27.7 | 29 | 0.9993 | 39.9 |

Run 7 changed the layout as well as the code, so it does not show how much each change gave.

**A dead leaf (run 8).** Every miss was on the dead leaf's host, during its two seconds. Its 14 replicas each fetched their own rollups from
other hosts, 1.2 Gbit/s in all. The host took in 780 Mbit/s, so the rates must have queued behind the rest. We had thought that a second leaf
was only for replicas that take updates. Taking rates alone while away from home would also have worked, and was not built.

**One switch for all detours (cbdf243).** Our first repair had every node ask for the same switch, so that there would be one more copy and
not twelve. While switch 0 was dead, switch 1 then received 136,000 datagrams a second, and nearly all the slowest flags of runs 9 and 10 fell
in those five seconds. The witnesses had already left the dead switch, so no copy was needed at all. Naming the avoided switches
in the request was less code, too. The same runs had cut a sixth of their ticks, and run 11 cut 0.6%. That build also had a change to how
the controller counts a tick's lateness, and we did not separate the two.

## What is left

At 1,000 replicas and 4 shards the storm was still there before c8faf05: 160 s after the start, each switch received 120,000 to 200,000
datagrams a second. A suspected switch was probed every 4 ms for a whole timeout, and the timeout had grown with the queue. With that bounded
the run ended, but it still collapsed in its first 100 ms. Once a link drops, every witness and aggregator asks for repairs, 14,000
snapshots went to replicas, and 20 s were not enough to recover. With 100 replicas, an overload was met by holding counts back, and no flood
was missed. So a large fleet on links that are too small is not yet protected as a small one is.

With an MTU of 1,500 we expected two shards to do better than one, since each witness would receive half. They collapsed, in the same way, while
one shard passed twice. Receipts do not shrink with a shard's share of the keys, and without trunks each is a datagram for every port. Sending
each witness and aggregator one receipt for a sync, in place of one for each block of publishers, is the next thing to try.

The controller makes the limit of a shard hard to find. It lowers its allowance when the witnesses or aggregators lag by 3 ms, which one
slow moment of these machines causes, and takes seconds to raise it again. So one run at 25 million entries a second held back more than
another at 40.
