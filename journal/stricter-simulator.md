# Letting the simulator see a collapse

**The problem.** Release 0.3.0 passed its overload seeds, and collapsed on real machines. The history of the simulator showed why: each
time that seeds had failed, the model or the bound had been changed.

| what had been eased | now |
| --- | --- |
| Receipts, Hellos and queries counted for a tenth of their bytes, and rollups for a fiftieth. | Every datagram costs its bytes, and a fixed time besides. |
| A switch's link carried any amount. | It is finite in bytes and in datagrams. |
| At most 12 publishers, and one shard. | 3% of overloads have 100 to 300 publishers. A third of overloads, and 8% of other runs, have two or three shards. |
| P10 allowed 10 s plus five times the excess load. | 10 s. |
| An aggregator's sums were not audited under overload. | They are. One large read empties its buckets first, since searching them for each key took 86% of a run. |
| Alerts had 2 s to end, and no limit while a replica was deaf. | 1 s, as when the check was written, whoever is deaf. |
| The simulator added `silent_ingress` to a replica's status itself. | Only the library's word counts. |
| Flags were owed only with two witnesses, and a missed flood mattered only after 2 s of misses in a row. | They are owed whatever the state of saving. Where signals are lost or late, each miss must be owned up to within 2 s. |

Three checks are new. Nothing may be flagged a second after its traffic. No replica may report a weakness once the calm has lasted, since one
that always did would pass P9. And in an outage, a stall, a throttle, loss or a stop of saving, no node may send over 1.25 times what the
busiest of its role sent in health, apart from repairs that were answered. That is judged only in a run's first episode, because a later one may
find a backlog that rightly drains.

## What 0.3.0 does under them

These are the protocol of 93ea209 and seeds from 1. The same 300 overload seeds all passed in its own simulator, where they draw other runs.

| trial | seeds | failed | how |
| --- | --- | --- | --- |
| `faults` | 3,000 | 57 | 54 alerts never ended, 2 floods were missed, and 1 replica was not ready in time. |
| `sums` | 2,000 | 34 | Alerts never ended. |
| `overload` | 150 | 73 | 57 sent more in trouble, 10 missed a flood, and 6 missed one in silence. |
| `overload-sums` | 150 | 70 | 40 sent more in trouble, 17 still held counts back after 10 s, 7 missed a flood, and 6 missed one in silence. |

A run ends at its first failure, so the count of datagrams hides what would have come after it. Three more seeds are left out, which
were stale before any trouble began. They were taken for faults of the model that is described next, and were not traced.

## Wrong guesses

**Large clusters.** A run's cost follows its entries, so large ones have few, on machines that are slow to merge them. We first slowed every
byte. Headers and receipts then filled the subscribers, and 9 of 12 seeds with 200 replicas failed with no fault at all. Now only the bytes
that hold counts are slowed, and the ordinary load allows for entries that take twice the room in short updates.

**Which links.** The fast lane asks for the highest class, so three runs in five have links that honour it, with queues of 10 or 40 ms. The others
have one queue of 5 ms. Flags are owed in time under a spray on both. A long queue with no classes is a scripted test.

**The order within a turn.** In one seed of 120, a sprayed ingress lost all its signals for 70 ms on a link with no classes. Each turn served a burst of repairs, which filled
the queue, and then signalled. The runtime sends the signal first, and now so does the simulator. That changes every overload seed, so it does not prove that such a link is safe.

**Holding back.** One seed said that a publisher which held counts back was not named. Its two shards had held back in turn, each for a few ticks, so the check is now for each shard.

**What P9 must say.** We first demanded a sure rate above every flood that was not flagged in time. But that rate is for flags that come at all, so for
a late one the cause is enough. We also demanded a report of delays from 24 ms. P8 counts those as distance, and they are reported from 30.

## What it found in the two lanes

| found by | what happened | cause |
| --- | --- | --- |
| 7 of 8,000 seeds, such as 102581 on 8892700 | A meter missed 1.15 times the limit, up to 400 ms after a fault had healed. | A clock that had been misjudged by 16 ms was slewed at one part in 50, so one ingress's part of the flood lay outside the others' window. An error over 5 ms is now taken at once. |
| A script | A replica that started with no witness reported no weakness. | Only the program added `not_ready`. |
| A script | A gap of 50 to 350 ms hid a flood, and nothing was reported. | A gap was ignored if the next signal was empty, or if it was as long as a silence. Nothing noticed a gap in the rates. |
| A script, with an uplink of 5 Mbit/s | The window grew from 4 frames to 143 while the queue was full, and 6 to 12 of 120 flags were in time. | Every update timed out and was resent, and a resent one gave no sample of the delay. |
| 3 of 80 overloads | At 15% loss a witness sent three times its acknowledgments. | Some node was always asking for a detour. |
| 2 of 60 with sums | While nothing was saved, a replica sent three times its queries. | It took the aggregator's wait for a proof as loss. |
| 1 of 60 with sums | A replica fetched one whole rollup twelve times, and never adopted it. | Its last request went out while it was backlogged, and so with a timeout of 500 ms. When the backlog ended it gave the rollup up after 150 ms, before it had asked again. |
| 1 of 12 large | A fresh answer did not name a publisher that held counts back. | Not traced. The reader had just installed a snapshot, and the cluster had two shards. |

The mutant that forgets a wrapped total survived the change of timing, because no replica happened to change branches. Its script now forces that.

Seeds 400,001 to 409,000 took 51 ms each on 765f0e7, and one failed: under a throttle an aggregator sent 1.44 times its healthy datagrams, nearly half of them pages of rollups (400733).
On ab45078 and shortly before, 7 of 320 overloads failed the same count. Besides rollups, the excess was Hellos, requests for detours, queries and acknowledgments under 15% loss.

Seeds 30,000,001 to 30,040,000 on 100951a had four failures, and 20404832 had failed on fe9f8ea.

| seed | what happened | cause |
| --- | --- | --- |
| 30031637 | With the only switch dead, a replica that takes sums had not converged after 1 s. | It fetched a dead aggregator's old rollup, and then waited 550 ms for that sender's next. It no longer waits when no switch brings any. There is no scripted test for this. |
| 30021131 | A flood was missed while one ingress took the whole spray. Open. | That ingress signalled only twice in 50 ms, and little but repairs came from it. Its repairs are not paced by its window, and on a machine slowed 28 times one burst seems to fill its thread. |
| 30008359, 30031306 | Too many rollup pages under a throttle, and too many queries under loss. Open. | |
| 20404832 | Under a throttle most of 200 replicas never flagged a flood, and one gave no sure rate above it. Open. | Most likely the switch's queue drops the last ports of each fan-out. `late_rates` named that cause, but never stated a higher rate. It now states none after a time that no list covers. The seed no longer replays, so that this cures it is not shown. |

Seeds 40,000,001 to 40,100,000 on ec3b2a7 took 58 ms each, and 12 failed. None gave a wrong total, a false flag or a missed flood. They were traced later: see [late-acknowledgments](late-acknowledgments.md) for the second and last rows.

| seeds | what happened |
| --- | --- |
| 40012272, 40089591 | P10: with 300 replicas, after 3 s of heavy entries, a witness kept 41 MB that it could not drop, and a replica 18 MB. Both came during the calm that followed. |
| 40018955, 40068155, 40069247 | A replica had no acknowledgment for 100 ms after it lost a leaf, or its link to one switch. |
| 40005884, 40027747, 40055965, 40087529, 40091511 | Under a throttle an aggregator sent 1.4 to 2.1 times its healthy datagrams. Most of the excess was pages of rollups. |
| 40005527, 40006121 | Under a throttle a replica sent 1.3 times its healthy datagrams. |

## Traffic that moves

A tick's counts are spread evenly over its span. That is no lower bound when traffic moves from one ingress to another, since the first one's last
tick then overlaps the second's traffic. With 100 seeds for each figure, these many were flagged:

| traffic that moves | with no stall | while the first ingress stalls for 50 or 250 ms |
| --- | --- | --- |
| 0.9 times the limit | 3 | 100 |
| 0.85 or 0.8 | 0 | 100 |

Now a tick that is over 30 ms late, while at least as many ingresses are being heard as have stalled, counts for a key only if it passes the limit by itself. That ends
the second column. The price is a higher sure rate under `long_ticks`. When most ingresses stall together their ticks are still spread, or a starved
machine would miss every flood.

The false flag remains for that case, for stalls under 30 ms, and in the first column. We considered pouring a long tick's counts into the emptiest parts of its span,
which is the true lower bound. For ticks of 10 to 40 ms that would hide weak floods with no report. To have both, a signal would have to say when in its tick the counts came.
