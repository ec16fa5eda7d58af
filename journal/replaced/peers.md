# Comparing with brokers, fairly

The target is half the fan-out CPU of the best broker at 400 replicas, with a lower apply p99, and twice its largest
load. A slow broker setup would meet it for us, so most of the work went into making the brokers fast.
[peers-0.3.0.md](../runs/peers-0.3.0.md) has the result. The figures here are single runs of 2 or 3 s on a 32-core virtual
machine on which other work kept about 5 to 15 threads running. They rank setups only where the gap is large. All but the last
table date from before the totals merged lazily.

## What is shared, and what is not

The brokers' subscribers link the same generator, coder, `Totals` and `Detector`. A plain array and no detector would
have been simpler, but the subscribers take more of the machine than the servers do, so that would have compared two
different jobs. The other side of this: whatever speeds up our merge speeds up the brokers, and where the subscribers
are the limit, no transport can hold twice another's load.

We wrote the client, in about 100 lines, and did not use hiredis or nats.c. Those build an object for each message, and
there are 16 million a second. We did not measure them. In a profile of `box-400` over Valkey, no function of the
client's own took more than 1% of the machine, and the kernel's copy took 2%.

A tick is one message, not frames of 1,472 bytes, because a broker's user would send it so. The servers get the same
niceness as our switches. The program is separate from `tallycast`, which has no use for any of it.

## Two mistakes of ours that looked like the brokers' fault

**Socket buffers.** Two early Valkey runs at 400 replicas, with a light merge, had a p50 under 4 ms and p99s of 1,490 ms
(8 servers) and 131 ms (12). We suspected too few servers. But `nstat` showed 95,000 closed windows and 24,000 pruned
queues over all runs so far. With `SO_RCVBUF` at 4 MiB, the next seven runs pruned none and closed 30 windows. They were
at 240 replicas, so the buffer's own part in that is not isolated.

**Go's collector.** We first turned it off, with a memory limit of 1 GiB, expecting no pauses. It was the worst
setting. The likely cause is that a server then keeps touching fresh memory, which is slow on this machine.

| NATS, 6 servers, 240 replicas of `box-400` | apply p50, ms | p99, ms |
| --- | --- | --- |
| `GOGC=off` | 3.0 | 22.5 |
| `GOGC=off`, on cores of their own | 2.9 | 19.0 |
| `GOGC=100`, on cores of their own | 3.2 | 6.9 |
| `GOGC=400` (chosen) | 2.5 | 5.9 |

## Servers, threads and pinning

At 240 replicas of `box-400`, which is 5.8 million deliveries a second. Subscribers read every 2.5 ms unless noted.

| setup | apply p50, ms | p99, ms | server cores |
| --- | --- | --- | --- |
| Valkey, a primary and 3 replicas | 3.0 | 395 | 3.4 |
| 4 replicas | 2.0 | 3.8 | 4.5 |
| 6 replicas | 1.8 | 3.5 | 6.4 |
| 10 replicas | 2.0 | 3.9 | 5.9 |
| 6, on cores of their own | 1.8 | 5.4 | 6.4 |
| 6, read every 1 ms | 1.1 | 4.0 | 6.4 |
| 2, with 3 I/O threads each | 66 | 154 | 6.4 |
| NATS, 6 servers | 2.5 | 5.9 | 6.0 |
| 10, pinned | 3.1 | 18 | 9.7 |
| 4, with 2 threads each | 6.5 | 44 | 7.2 |

- A server writes to each client once in each turn of its loop, so with less to do it turns faster, and still takes
  about a whole core. Fewer servers cost less CPU, up to a cliff. `compare.py` therefore sizes each cluster from the
  load, with capacities fitted to these runs, and does not use a fixed 20. The sweeps add a quarter, so that no
  broker's limit comes from our sizing it at the cliff.
- Threads lost to processes for both brokers.
- We expected pinning to help. It never clearly did, though on a busy machine a pinned server cannot move away from other work.
- Reading every 1 ms lowered the p50 and not the p99, and cost the subscribers 14% more CPU. On `dense-100` with 7
  Valkey servers, reading on arrival gave a p99 of 13.3 ms against 3.0 ms on a 1 ms timer. The comparison reads every
  2.5 ms, and every 3.4 ms from 300 replicas, where CPU is shortest.

## At 400 replicas

With lazy merging, no setup kept up while other work took about 8 cores. The subscribers took 15 to 19.

| setup | apply p99, ms | server cores |
| --- | --- | --- |
| Valkey, 10 replicas | 156 | 8.6 |
| 12, read every 2.5 ms | 334 | 9.6 |
| 15 | 339 | 10.5 |
| NATS, 11 servers | 843 | 9.5 |
| 14 | 1,100 | 9.6 |
| 12, on cores of their own | 535 | 11.5 |

So the setups for 400 replicas are extrapolated from 240, and a quiet machine may favour others. Each saved run records
how many cores other work took.

## Not tried

Valkey's cluster mode; NATS leaf nodes, or a NATS newer than 2.9; and a relay that batches several ticks into one
message, which would cut the brokers' work but is the start of a switch of one's own.

## Judging by flags

With aggregators no replica applies updates, so the apply p99 stopped being a figure that all systems share. The comparison now asks
what a user asks: at 400 replicas, how much traffic can there be before floods are flagged late? Tallycast could pass that at any load
by holding light counts back, so a load is held only if all totals are also exact within 2 s, which is what the brokers always had.

The brokers had been tuned for a 10 ms apply time, and a 50 ms flag might have favoured longer rests and fewer servers. It did not.
These are single runs of 3 or 4 s, at 48 prefixes a tick:

| setup | flag p99, ms | all cores |
| --- | --- | --- |
| Valkey, 14 servers, read every 3.4 ms (kept) | 265 | 30.5 |
| 11, every 5 ms | 240 | 31.2 |
| 13, every 10 ms | 462 | 30.2 |
| 11 on cores of their own, every 10 ms | 388 | 30.8 |
| 10, every 10 ms | 21 of 25 missed | 25.2 |
| NATS, 14 servers, every 3.4 ms (kept) | 545 | 31.5 |
| 14, every 10 ms | 525 | 31.2 |
| 17, every 10 ms | 7 of 25 missed | 31.3 |

A broker's cost here is its 16 million messages a second, not their size: at 8 prefixes a tick both still took 30 cores. So the load
that they hold swings widely with the machine's speed. They held 64 when 0.2.0 was measured. On the day of these runs they did not, and
neither did 0.2.0 itself (a flag p99 of 91 ms, against 20). Only runs that took turns in one search can be compared.
