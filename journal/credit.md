# A credit in place of the window

This replaces [one-window.md](replaced/one-window.md). Timed figures are single runs of 5 s on 16 cores of a machine that other work kept at a load of 90 to 330. They show which way a change went.

## The problem

The window shrank whenever frames queued for 2 ms at two witnesses or two aggregators. On a shared host, real-time ticks preempt those nodes all the time, so every publisher heard of congestion
while cores were idle. Holding counts back costs more than sending them, so the cure fed the cause.

## The options

| `kestrel-200`, which offers 20 million entries a second | million saved | ack p99, ms | fresh |
| --- | --- | --- | --- |
| The window | 13.9 | 4,830 | 0.38 |
| An equal part of 96 MiB, at most 128 frames a tick | 15.9 | 2,140 | 0.04 |
| A floor, and what was saved lately (first draft, in the same minute) | 19.8 | 80 | 0.53 |
| The same, in three later runs | 19.5, 19.3, 20.0 | 310, 460, 39 | 0.81, 0.74, 0.985 |

The equal part was the plan. But 96 MiB are several times a socket, so publishers that return together would overflow it. An equal part of one socket is 42 KB at 400 publishers, which is about one tick of the busiest.
Grants by the witnesses would have needed a field in every receipt, and a rule for three witnesses that disagree. They were not built, because a publisher can reckon the same thing alone: if each may have out what it had
saved in the last 70 ms, all together have out what the witnesses save in 70 ms. The equal floor evens out the shares.

## What the credit alone did not do

| what failed | cause | rule |
| --- | --- | --- |
| A spray on an uplink with a queue of 150 ms left 3 of 120 flags in time. | Such a link drops nothing until it is full, and a credit of 70 ms fills half of it. | Late frames halve a tick too. So "no delay is measured" did not hold. It is one delay, on the publisher's own way to the switch. |
| With a third of late echoes as the rule, a saturated host saved 8.6 million, against 17.4 with no rule. | Waits for a core looked like that queue. | Four fifths of the frames of 80 ms must be late, by their stamps. |
| Light publishers sent 2.1 times their usual updates at a throttled switch. | Halving took only room that they did not use. Most resends were probes, which were not counted. Some publishers saw no echo at all. | It halves what was sent, and every resend for a stamp counts while anything is heard. That also ended a known issue of the window. |
| Seed 1244 sent 1.29 times its healthy datagrams under a throttle. | Halving began when a third were lost, which allows half as many updates again. | It begins at a quarter. |
| Far publishers behind a policer stalled again and again. | What a stall held back left as the next burst. | The window's rule for that stayed. |
| Ticks with many topics stayed under the catch-all topic. | They used one frame, and so earned one. | The floor has a frame for each topic. |
| After a sudden move 150 ms away, a backlog outlasted 5 s. | Probes for late receipts counted as losses, and the usual time of saving takes 2 to 4 s to follow. | They do not count, and the floor is 32 frames in place of 16. Two attempts to recognise a longer route only moved the failure to other seeds. |

## What it costs

A publisher whose traffic comes in rare large ticks spreads each over several, since it earns by its mean and not by its peak.

## Queues that drop

The first credit landed with eased tests. Behind a queue of 5 ms it lost 12 to 36 frames for 100 that passed, where the window's limit was 2. The window had slowed down for any delay, and a busy host is full of delays.
Loss alone is no better a sign, since a link may be lossy. So a queue now counts only once frames have been lost behind it. Its length at those losses is its *brink*, and publishers slow down past half of that.

These are the frames lost for 100 that passed, in up to six seeds of the simulator, and in 24 and 12 seeds for the last two rows.

| step | past the switch, limit 2 | before it, limit 2 | at the witnesses, limit 5 |
| --- | --- | --- | --- |
| The window's standing queue and growth, heeded only after losses | 4.6 to 14 | not reached | 10 to 25 |
| The wait next to each loss, since bursts overflow a queue that empties in every tick | 4.7 to 9.3 | not reached | 1.8 to 11 |
| Slower growth | 0.4 to 3.5 | 3.2 to 4.9 | 0.7 to 6.4 |
| Two losses are enough at a publisher, which sees few. The credit's own growth, slowed for 0.8 s. | 0.5 to 1.4 | 0.7 to 1.2 | 0.6 to 3.1 |
| Every loss with a short queue counts against the brink. Before that, a busy host with 2% loss held counts back in three seeds of four. | 0.1 to 2.2 | 0.3 to 2.8 | 0 to 0.2 |
| The rules of the next table | 0.0 to 0.7 | 0.1 to 0.8 | 0 |

A brink was at first forgotten after a second, so each of 32 publishers had to lose a frame in every second, which alone is 1.1 for 100. Remembering it for 3 s met the limits, but the test ends after 1.5 s. A run of 9 s showed that it was no cure.
These are the worst half seconds after the first, in two or three seeds.

| step | past the switch | before it |
| --- | --- | --- |
| The brink is remembered for 3 s. After 4 s the standing queue passed for the path's jitter, for good. | 17 | 40 |
| Jitter is judged by the steps between delays, and not by their mean. Publishers slow down until the queue is nearly empty, and allow more of it as the last loss ages. | 21 | 4.1 |
| A known brink lasts until all its evidence is refuted. What is left past the switch comes when the brink is forgotten at once, after 4 s. | 17 | 2.6 |
| The allowed queue grows smoothly to any length in 5 s. | 19 | 6.9 |

Over all 8.5 s, the last row loses 0.4 to 2.0 for 100 past the switch, and 1.4 to 2.2 before it. The half second in which an overload begins loses 51 to 89, since no brink is known yet.

## Needless resends, and full uplinks on fresh seeds

| what was seen | cause | rule | after |
| --- | --- | --- | --- |
| With 30% of digests lost, 3 or 4 probes left in 500 ms. A change of speaker cost one. | Silence may mean that only digests are lost. | A witness that usually listens is asked for the stamp first. A probe comes a round trip later than it did, and the Hellos that find a dead switch do not. | None in 54 seeds each. |
| Pauses of the witnesses halved light publishers' ticks. | Probes counted as losses. | They are taken off the count when the first sending's stamp comes. | None in 40 seeds. |
| `jittery` resent 3 to 4 updates in 100, at 0.05% loss. | A digest left between two updates of one tick, and the second then seemed lost. | For 2 s after such a resend, only a later tick's stamp shows a loss. | 1,785 resends in a run, where there were 27,382. |
| In `jittery`, a publisher held counts back for its first second. | Probably the measure of jitter, which began at zero. | It begins at 2 ms. | One run still had it. |
| `ASprayOnANarrowUplinkDelaysNoFlagInSilence` got 93 flags of the needed 101 in one fresh seed of 30. | Read, not traced: the grace of a failover came back whenever a sample had just ended, and a sample that began before the queue hid it. | The last frame decides on the grace, and a sample begins with the first late frame. | 111 to 117 flags in 80 seeds. |
| A long uplink queued for up to 63 ms, where 60 are allowed. | The limit grew on while a sample filled. | It grows slowly while frames are late. With no growth at all, as few as 611 frames passed, where 600 must. | Up to 50 ms, and at least 755 frames, in 60 seeds. |

At first a lone update's stamp was asked for too. No digest is repeated for one, so its probe then came after 40 ms in place of 14. A lone update is now probed at once.

## Real time for the services

We gave the first threads of witnesses and aggregators, and the aggregators' second, the priority of a replica's tick, for at most two thirds of every 10 ms of processor time on 16 cores.

| threads in real time | million saved | fresh | cores |
| --- | --- | --- | --- |
| None | 20.0 | 0.985 | 12.5 |
| Witnesses | 16.3 | 0.36 | 14.2 |
| Witnesses and aggregators | 6.3 | 0 | 14.0 |
| Those, and the switches' first threads | 11.8 | 0.25 | 14.6 |

Four runs on earlier drafts agreed. Nodes reported that the switches did not answer, so the switches' senders, which kept their nice value, probably starved. The machine was full, and a bound for each thread does not bound their sum.
Commit 5408e112 has the draft, which has not been tried since the switch's senders run in real time.

## Where it stands

On the same loaded machine `narrow-uplinks` and `heavy-loss` met their expectations, and `held-back` did on an earlier draft. `heavy-loss` saved 13.3 of its 20 million entries a second, and drained in 4.9 s.
On that draft, 120 seeds of overload had no failure and 564 excused misses, against one failure and 1,348 with the window.

With the brink, each scenario ran on 16 cores while other work filled the other 16. No run had a wrong total, a false fresh answer, a false flag or a missed flood. The first three and the last three had the final rules for queues.

| scenario | expectations | figures |
| --- | --- | --- |
| `choked` | Met | It lost 76,000 datagrams, and drained in 2.0 s. |
| `outage` | Met | It drained in 0.8 s. |
| `heavy-loss` | Met | It saved 17.6 million entries a second, drained in 0.6 s and converged in 0.8 s. |
| `narrow-uplinks`, `held-back` | Met | |
| `jittery` | Missed | The flag p99 was 30.3 ms, against 30. |
| `regional` | Missed | The flag p99 was 47.9 ms, against 35. |
| `far-sites` | Missed | It took 14 of the 16 cores and saved two thirds of its load. So did 0.7.0, and the credit without the brink. Its replicas wake 30 times a tick. |

The commits from 42f186f4 to 27c7a4a4 are the first draft of the brink. It also widened the simulator's bound on an aggregator's datagrams, which was left out.

## Failovers and full uplinks

The first probe after a calm time began a grace of 50 ms, in which resends were free and the sample began again. A queue that builds on the uplink also draws such a probe, so the first halving came late,
and `ASprayOnANarrowUplinkDelaysNoFlagInSilence` got 90 to 96 flags where it needs over 100.

| change | outcome |
| --- | --- |
| The grace ends when the first sending's stamp comes. | One seed of four still had 90 flags. |
| The grace leaves its own resends out of the sample, and keeps the rest. | All four pass, but in one seed of `ASprayLeavesALongQueueOnTheUplinkShortEnoughForSignals` frames then queued for 112 ms. |
| The limit stops growing while most frames are late. | A wrong guess, which left the 112 ms. The queue was still that of the first second. |
| Resends in the grace cost credit, or a backlog allows no grace. | Frames queued for 106 and 112 ms. |
| There is no grace once a frame of the present sample was late. | Both tests passed with their own seeds, and [not with all fresh ones](#needless-resends-and-full-uplinks-on-fresh-seeds). |
