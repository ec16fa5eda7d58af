# Shards as a layer above the protocol

## The problem

A witness or aggregator takes the whole stream on one thread. Shards divide it. The question was how much of the protocol
should know about them: publishing, repair, freshness, rollups and the switch were all being changed at the same time.

## Options

| | for | against |
| --- | --- | --- |
| Every machine learns about shards | One Hello and one clock for each switch. | Every vector, receipt and timer gains an index, and a shard that is down can block another through any shared state. |
| One whole node for each shard, with its own port and thread | No new code in the protocol. | Ports and wake-ups multiply, and one detector would need a lock across threads. |
| **One machine for each shard behind one socket** | The machines stay as they are, and isolation holds by construction. One tick, one lock and one wake-up serve all. | Hellos, heartbeats and receipts multiply by the number of shards. |

We built only the third. A shard's machines get a view of the cluster with three witnesses and keys numbered from 0, so their
memory is that of their own keys. `src/protocol/shards/` translates at the edge. No node ids are mapped: the socket picks
between witness 1 of shard 0 and witness 1 of shard 2 by the shard byte of the datagram that it is sending.

Keeping the whole cluster's key numbers inside each shard would have saved the translation, but every table that is sized by
a variable's keys would have had to learn to touch only a part of itself.

## What needed care

- A topic's bounds are `floor(key * topics / keys)`. The same formula over a shard's own keys moves some bounds by one key, which
  would put a key outside a partial subscriber's topic. So a shard's layout computes with the whole variable's numbers.
- `Watch::recall` counts distances in calls of `on_applied`. Across shards that needs the order in which they were shown, which
  is one byte for each recent update.
- A publish checks all its shards before it adds to any. If the replica stops with one part sent and another not, the outcome is
  unknown, never refused.
- A run that is taken over in one shard stops in all. Otherwise it would report calls as refused and then publish them.

## Changing the number of shards

Merging three witnesses' folders offline would have repeated the rules of recovery, including those for damage and old disks.
Exporting from a running cluster and publishing into a new one is not exactly once if it is interrupted. So `reshard` starts real
witnesses on loopback over copies of the folders, and publishes into new folders that no cluster file names until they have been
read back. It uses only the public library, and an interruption leaves the old cluster as it was.

## Measured

`tallycast bench scenarios/failover.toml --aggregators 3 --shards 3`, one run of 30 s on one machine of 32 cores, met all of the
scenario's limits: no wrong total and no missed flood in 18 faults, flags in 24.3 ms at the 99th percentile and 33.5 ms at worst,
0.040 core for each replica, and 17.1 cores in all.

`reshard` took 5.2 s to move 2 million random totals from one shard into three, and 3.7 s from three into eight, one run each.
