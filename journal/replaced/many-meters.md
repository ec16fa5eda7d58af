# Who meters in a large cluster with no aggregators

The pool has been deleted. When its four replicas were deaf they went on greeting, kept their places, and 32 of 48 floods were missed in silence. Every subscriber of a cluster with no aggregators now meters for itself, which is right at any size, and past 64 the operator is told to add aggregators. Refusing to start such a cluster would have turned an upgrade into an outage.

## The problem

The first fast lane gave every replica that takes updates its own meter. Each then received every signal twice, through two
switches, beside every update once. We guessed that this was cheap, since a signal is a fraction of an update. That is true
of bytes and false of datagrams: a replica's load in datagrams and wake-ups about tripled.

Nothing showed while we timed only `kestrel`, which has aggregators. It showed when the older scenarios were timed against
0.3.0, alternately, on a slow 32-core machine. Each cell has three runs of 4 s.

| | `failover`, floods missed | `failover`, flag p99 in ms | `dense-100`, flag p99 in ms |
| --- | --- | --- | --- |
| 0.3.0 | 0, 0, 0 | 52, 43, 40 | 46, 42, 35 |
| Every replica meters | 17, 10, 18 | 203, 359, 233 | 75, 161, 60 |
| The same, with batches twice as long and a rest between them (a95d306) | 1, 0, 0 | 206, 163, 228 | 65, 56, 52 |

The share of fresh answers in `failover` fell from over 0.95 to about 0.44, because the fast threads took the cores.

## The options

| Option | Verdict |
| --- | --- |
| Longer batches | Measured above. It trades the flag's delay for processor time, and still lost to 0.3.0. |
| One copy of each signal, and the subscriber changes its switch on silence | Halves the cost at best, and puts a timeout back into every flag that meets a failure. Not built. |
| An abridged second copy | Saves bytes, which were not the cost. Not built. |
| Meter the updates as they arrive, in any order | No extra datagram at all. But a publisher sends no updates while its window is full, so dead witnesses would blind it again. Not built. |
| A few replicas, named in the cluster file, meter for all | The aggregators' design under another name. When those few die, nobody flags, although the user asked for a cluster with no such tier. Not built. |
| **Each switch chooses four of the replicas that offer** | Built, as `MeterPool`. |

## The decision

With more than 64 subscribers and no aggregators, replicas offer to meter, and a switch copies signals to four of them. Whoever
gets signals sends rates, exactly as an aggregator does, so the receiving side is the code that already existed. The switches agree on
nothing: two that choose differently only cause some more rates to be sent. A chosen replica greets every 5 ms and is replaced after 20 ms, so even
the death of all four leaves time for a flag. A replica that is more than 3 ms from every switch meters for itself, since rates would cross its distance twice.

This adds a mechanism and three timers, in a round that set out to remove them. The bounds of 64 and four were reasoned and not tuned.
[figures-0.4.0.md](../runs/figures-0.4.0.md) has the same scenarios with the pool.
