# A credit in place of the window

This replaces [one-window.md](one-window.md). Timed figures are single runs of 5 s on 16 cores of a machine that other work kept at a load of 90 to 330. They show which way a change went.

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

A queue of 5 ms that drops at its tail is now kept from dropping much, and no longer from dropping. In the simulator's test the window lost under one frame for 50 that passed, and the credit loses under one for two.
Aggregators no longer slow anybody, so a load that only they cannot carry makes answers stale for as long as it lasts, where the window held counts back.
A publisher whose traffic comes in rare large ticks spreads each over several, since it earns by its mean and not by its peak.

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

The commits from 42f186f4 to 27c7a4a4 are a draft that slows publishers for a queue which has been seen to drop, and restores the eased tests. It cuts the loss behind the 5 ms queue to 0.2 to 2.2 frames in 100,
but three of its tests fail. Its copy of this file has the figures.

## Failovers and full uplinks

The first probe after a calm time began a grace of 50 ms, in which resends were free and the sample began again. A queue that builds on the uplink also draws such a probe, so the first halving came late,
and `ASprayOnANarrowUplinkDelaysNoFlagInSilence` got 90 to 96 flags where it needs over 100.

| change | outcome |
| --- | --- |
| The grace ends when the first sending's stamp comes. | One seed of four still had 90 flags. |
| The grace leaves its own resends out of the sample, and keeps the rest. | All four pass, but in one seed of `ASprayLeavesALongQueueOnTheUplinkShortEnoughForSignals` frames then queued for 112 ms. |
| The limit stops growing while most frames are late. | A wrong guess, which left the 112 ms. The queue was still that of the first second. |
| Resends in the grace cost credit, or a backlog allows no grace. | Frames queued for 106 and 112 ms. |
| There is no grace once a frame of the present sample was late. | Chosen. Both tests pass. |
