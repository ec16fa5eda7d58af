# Heavy first

This replaces the longer ticks of [overload.md](../overload.md) and [backlog.md](backlog.md). All figures are single runs on one quiet
32-core virtual machine, most of them of shortened scenarios. Runs of one commit differed widely, mostly by how slowly the host supplied
fresh memory.

## Why 0.2.0 stayed down

With both switches down for 8 s under `outage.toml`'s load, 0.2.0 missed 182 of 215 floods, nearly all that followed the outage, with 14 cores idle.
The switches dropped nothing. The witnesses had 676 MB pinned against a limit of 256 MiB each, peaked at 1,950 MiB, and had dropped 389,000
early updates. The counters and the code give this loop:

1. Every publisher returns with its unechoed window and then the whole outage as one tick. The witnesses' sockets overflow, so
   most streams have holes, and all that follows waits in fresh heap memory.
2. A witness trims once its disk covers another's vector, but replaced that goal every 300 ms. One that lagged more never trimmed.
3. At its limit of pinned bodies it refuses updates from anyone but a witness, which makes more holes. Its checkpoints hold all of
   those bodies, so each takes longer.
4. Nothing is saved, so the windows fill and ticks carry forward again. Each window that opens lets out another huge tick.

Slowing down meant longer ticks, and a longer tick is a larger burst. The status blamed the disk because the log was waiting for a checkpoint.

## What we built

[docs/overload.md](../../docs/internals/overload.md) has the rules. The choices that were not obvious:

- **A dense table for held counts,** touched at start. A hash table would be smaller in an outage, but a spray reaches every key, and 400
  replicas that fault pages in together stall the machine.
- **The cut is stated twice,** as a rate and as a share of the key's limit. The rate stays true when rules differ between replicas. The share serves groups with lower limits.
- **Lag is the mean age of frames, less twice the least recent mean.** The least age, as CoDel uses, shows only a standing queue, which is too
  late for a 50 ms flag. A plain mean would take a jittery link for overload. We built only this one.
- **A budget of frames decides on topic aggregation,** not dropped misses. The switch's write budget is gone within milliseconds, long before any feedback.

## What the spray taught us

| step, on `spray.toml`'s first spray, 7 s | floods missed of 105 | worst flag, ms | what the profile showed |
| --- | --- | --- | --- |
| Heavy first alone | 68 | 123 | 11 cores in the gatherer and in the adders' overflow tables |
| Light entries skip the gatherer, through a count-min row | 60 | 767 | 240,000 wake-ups a second |
| Replicas that only publish doze | 35 | 790 | Late ticks overflow the adder, whose page faults make them later |
| An adder that fills during a tick is emptied | 0 | 110 | The controller overshoots every 1.3 s |

We had thought of overload as a matter of what is sent. Half of it was what the publisher did before sending.

The first controller gave an idle publisher 400,000 entries a tick, shared among all. The simulator's small clusters drowned in the first tick
of a spray in 4 of 60 seeds. The allowance now shrinks to what is used.

A fixed threshold of 1.5 ms on late ticks kept one simulated replica holding counts back for good. Lateness now counts beyond the least recent average.

With a quarter of the allowance, the drain was slow: light entries that go live do not merge. It now takes up to three quarters.

Following the median subscriber drives that one to saturation, and so the slower half past it. A subscriber now counts as behind by its share of a core. With both sprays:

| behind above | run | missed | flag p99, worst, ms | drain, s |
| --- | --- | --- | --- | --- |
| 60% | 22 s | 0 | 79, 100 | 20.9 |
| 80%, and the allowance falls as a spray begins | 30 s | 0 | 54, 86 | 14.0 |
| 72%, with subscribers at nice -3 | 30 s | 0 | 76, 140 | 10.4 |
| 72%, and the allowance stays low while the spray lasts | 30 s | 0 | 35, 52 | 20.8 |

The scenario asks for 35, 50 and 15, and no run met all three. The drain's figure jumps when the first backlog is still there as the second spray
begins. The allowance now returns to its earlier level as a spray ends, which should gain most of a second; that has not been timed.

At nice -3, the eight subscribers got under 0.6 core while they were seconds behind, because 400 publishers were runnable beside them. With the
witnesses' priority, 52 missed floods became 21, in a run with one other change.

## A second loop, in repair

Heavy first was not enough. After a stall of the whole machine, two runs never recovered. Nearly idle, the witnesses made about 20
repair requests a second each. Their own backlog had shrunk the repair window to 32 updates. Each of 400 streams asked two nodes that lacked
the update before it asked the publisher, and gave up after 2 s, which started it over. A witness that lacks much now asks the publisher
first, keeps a window of 256, and gives up no stream that is waiting its turn. It also puts off checkpoints while it cannot trim. We changed
these together, and no later run stayed down.

## Other loads

| load | result |
| --- | --- |
| `outage.toml`, 32 s | No flood missed, the worst flag after 19 ms, drained in 4.8 s, witnesses at 444 MiB |
| `many-topics.toml`, 13 s | No flood missed, flag p99 17.6 ms |
| A limit of 1 Gbit/s at 200 replicas, with repeated outages of 1 s and a witness and ten replicas restarting inside them | No flood missed, the worst flag after 29 ms |
| 100 ingresses sprayed with 350 million entries a second, about five times what a subscriber merges | The worst flag after 34 ms, and one of 70 floods missed, which began as the spray did and ticks ran up to 85 ms late |
| All three witnesses deaf for 2 s at Kestrel's load | It recovers, but misses 21 floods while they fetch 180 MB each, and a witness reaches 1,382 MiB |

## What is left

Counts too large to pack merge at 20 ns an entry, against 4 ns for others.

Early updates still wait in fresh heap memory, which on this machine fills more slowly than the stream arrives. A subscriber that
overflows its socket at full load can stay behind until the load falls or it takes a snapshot.
