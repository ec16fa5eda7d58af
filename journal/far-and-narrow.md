# Catching up from far away, and over a narrow link

## The problem

In 0.4.0 a replica 280 ms away had 103 snapshots made for it and installed none. One whose link carried 1.5 times its stream took seven
snapshots in a minute and was never ready. The simulator saw neither, since its nodes were all within 2 ms and it healed the network before it demanded anything.

So the first step was a trial, `distance`. One replica, witness or aggregator is up to 500 ms away, behind a link of 1.5 or 3 times its measured stream, which
queues or polices. It is cut off or restarted, and must catch up while traffic goes on. In one run of five, two witnesses cannot reach each other throughout.
The first version failed 104 of 200 seeds on the old code. That overstates it, because that version also took weaker detection at a distance for a failure.

## Causes, in the order in which they were found

| what happened | cause | cure |
| --- | --- | --- |
| No snapshot was installed from 200 ms on. | An image counted as recent for 200 ms, which ended before the second request came. | Its age counts from when the node began to ask. |
| Snapshots without end on a narrow link. | The window doubled at 12% loss, so the pull pushed live updates out. Those holes were not repaired meanwhile, and the room for early updates took no account of the image. | A paced pull. The image's vector is read from its first pages, and all that follows it is repaired and held. |
| The same with sums. | Each query in the first round trip made another whole rollup, and three were kept. Rollups that came meanwhile were not completed. | A query says how long its replica has waited. Later rollups are completed and kept. |
| A far aggregator filled its own link with 4 to 20 MB/s. | It asked for a DiskReport every 2.5 ms, and each repeated the changes of a round trip. | Four queries in a round trip. |
| A far node took seconds to stop timing out. | The timeout rose by a bounded step in each round trip, and stopped at 500 ms. | Two slow samples in a row set it, up to 1 s. |
| A far witness caught up, and then needed another snapshot. | A repair of 256 updates came as one burst, of which the queue held ten. | A far node asks for four at a time, spread over the round trip. |
| With 2 million keys, two snapshots even with no distance. | A restarted replica's new life is in no image, and waits for the end of its last. After two seconds it was given up. | Nothing is given up while an image comes, or while an earlier life lags. |
| Seeds 1192, 1232 and 1293 took a snapshot every two seconds. | The room for early updates was full of old ones, so those that followed the image were dropped. Asking witnesses before replicas did not help by itself. | While it waits for an image, a node drops the oldest. |

## One pull for all three?

Snapshots and rollups now share `PagePull`. It did not come out smaller: it has about 260 lines, and replaced two loops of 25 that had no pacing. Most of the old code is about choosing
a server and knowing what to fetch, and that differs. Vectors stayed as they were. They are a few pages, the whole answer comes unasked, and no failure was theirs.

Two designs were weighed on paper. Leaving the stream during the transfer needs no memory, but then repair must outrun the stream, which it cannot at 500 ms. Adding live updates
to a second array of totals bounds memory at any speed, but a ledger would then have a vector that its totals do not match.

## What the window got wrong

- Any timeout counted as congestion. Rollups come in bursts that overflow a narrow link whatever the pull does, so it starved. Now only silence does.
- The pull of ordinary rollups had no floor. It began too slowly, their sender dropped them, and from then on it asked only for dead ones. It now fetches at least 1.4 times as fast as pages are lost.
- One overshoot took the window down to two pages, and it needed 10 s to return. It now at most halves in a round trip.
- The request for an image brought its first page, 50 times a second for a round trip. That was 70 kB/s on links with 70 to spare. It now brings only the size.

With 2 million keys, four replicas and a link of 1.5 times the stream, a restarted replica caught up in the simulator as follows.

| takes | rings | near | 500 ms away |
| --- | --- | --- | --- |
| Updates | The defaults | 15.9 s, by repair alone | 13.5 s, with one snapshot |
| Updates | 2 s of the stream at the witnesses | 4.5 s, with one snapshot | **Not within 41 s**, with five |
| Sums | The same | 6.6 s | 10.7 s |

The miss is open. The pull's first overshoot costs some hundred live updates, and at 500 ms the last of them is not repaired before the witnesses' rings turn over. At the default
of 128 MiB, two seconds is a stream of 64 MB/s. Far repair also stops at 1,024 updates in a round trip.

Of seeds 2001 to 2400 of the trial, five failed before the last cure above, and two still do: 2148 and 2195, with replicas that take sums. They are not traced. Seeds 3001 to 3200 then all passed.

The trial first drew queues of up to 2 s. Behind those, a replica that takes sums and reads without pause repeats its queries until replies fill the link (seeds 209, 355 and 405
of that version). That is open too, and the trial now draws queues of up to 80 ms, or ten datagrams.

## Rollups under a throttle

In seeds 40005884, 40027747, 40055965, 40087529 and 40091511 of ec3b2a7, an aggregator sent up to 2.1 times its healthy datagrams. A throttled switch drops
echoes with the rest of its output. The sender took each lost echo for a lost page, and every resend was copied to all replicas. Now each page earns an eighth of a resend. Past
that the sender spreads its pages evenly, and replicas fetch what they lack. With a reserve of 128 resends, 40091511 still failed by 3%. With 64, all five pass on that commit with this change alone.
Slowing down until every page is echoed was set aside, since sparse rollups grow with their span and would never finish at 15% loss.

Seed 20404026 of fe9f8ea was the checker's fault. It counted pages that a replica served to its peers as unasked, which later versions do not. It passes there once they are left out.

In seed 20220544 of ca87eec, a slow replica installed 19 whole rollups of 26 made. Each multicast overran it, so it lost the next ordinary rollup, did not fetch that, and asked for another whole one.
That is the third row above. The cure was not carried back to that commit, so the seed itself has not been seen to pass.

## A replica that serves too much

A replica with an uplink of 5 Mbit/s served 1,737 repairs in a second, ahead of its own signals. Limiting it to its window whenever it held counts back broke seed 5755, in which
the publishers had the only copies after an outage. The limit now applies only while its round trip also shows a queue.

## The paced pull at 15% loss

With the paced pull, `heavy-loss` no longer converged: one run ended with a replica 9% short, where 0.4.0 took 0.7 to 1.8 s. The simulator showed it with eight replicas, rollups of up to
978 pages and 15% loss in runs of eight, but only once delays varied as on a busy machine. Jitter looks like a queue, so each loss costs two pages of window, and the pull lives on its floor. The floor had three faults.

- Each rollup set it anew. The one-page rollups that follow the end of traffic set it to nothing, while the last large one was still being fetched. It is now the highest of those that are held.
- It was a window for one round trip, but lost pages stay in the window until they time out. It now has room for two timeouts.
- 1.4 times the loss is barely enough when requests and answers are lost too, and leaves no time to converge. It is now at least the rate of the stream, which any link that is promised to work carries.

A trace showed a fourth. When a second aggregator began to send, the pull of the first one's rollup rested. On resuming, the rest counted as time without an answer, so a rollup
that lacked 15 of 440 pages was dropped, and a whole one was needed. A pull that has begun now goes on.

These are the milliseconds from the drain until the last replica had everything, for seeds 1 to 4. Each row includes those above it.

| change | jitter of 3 ms | jitter of 10 ms |
| --- | --- | --- |
| None | 830, 860, 1060, 3740 | 4660, over 6000, over 6000, 3540 |
| The highest floor | 2560, 1040, 1030, 1500 | 2470, 4750, 2210, 1170 |
| Room for lost pages | 1580, 1360, 1240, 910 | 1300, 5010, 2360, 1000 |
| The rate of the stream | 850, 420, 550, 540 | 750, 2760, 980, 460 |
| No pull rests | 850, 420, 550, 540 | 1020, 1020, 890, 460 |

So two runs with 10 ms of jitter still miss the second by 20 ms, and `LossyRollups` allows 1.4 s there. Without jitter, six seeds took 400 to 1,030 ms before these changes.
Two 5 s runs of the scenario on a loaded machine then converged in 610 and 597 ms. Own totals were still 1.9 and 2.5 s old at the 99th percentile, with drains of 3.0 and 1.6 s.

## The scenarios at a distance

`regional` had missed only on a busy machine. On 32 cores of its own it met its `[expect]` in two runs of two, with flag p99s of 29.3 and 31.7 ms.

`far-sites` saved 260,000 of its 800,000 entries a second on a machine that was two thirds idle, with a flag p99 of 104 ms. Its 40 replicas all meter, so each takes a send in every batch.
Those filled each switch's one sender, which serves signals first, and digests were dropped. Without aggregators there is now a sender for every 14 ports.
One whole run on a shared machine then saved everything and missed no flood, with a flag p99 of **55.1** ms against 55.

`backbone` fills 32 cores and collapses: it missed **81** floods, with a flag p99 of **752** ms, and did not converge. No answer was wrong.
With 150 replicas, for 6 s and with no fault, it missed none. There the cluster took 12.1 cores under the profiler, against 7.0 with no impairment. Jitter takes every train apart, so each page is queued and copied alone, and replicas wake 4.6 times a tick against 3.0.
With 300 replicas it missed 3 floods, on a host that kept the cores waiting for 222 s.

A delayed datagram also woke its thread twice: on arrival, and when due. A wait that is shorter than the delay now leaves the socket unwatched.
That took `regional` from 4.28 to 3.97 wake-ups a tick. It showed no gain in `far-sites`.
