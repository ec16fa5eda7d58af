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

A publisher whose traffic comes in rare large ticks spreads each over several, since it earns by its mean and not by its peak.

## Queues that drop

The first credit landed with eased tests. Behind a queue of 5 ms it lost 12 to 36 frames for 100 that passed, where the window's limit was 2. The window had slowed down for any delay, and a busy host is full of delays.
Loss alone is no better a sign, since a link may be lossy. So a queue now counts only once frames have been lost behind it. Its length at those losses is its *brink*, and publishers slow down past 0.55 of that.

These are the frames lost for 100 that passed, in up to six seeds of the simulator.

| step | past the switch, limit 2 | before it, limit 2 | at the witnesses, limit 5 |
| --- | --- | --- | --- |
| The window's standing queue and growth, heeded only after losses | 4.6 to 14 | not reached | 10 to 25 |
| The wait next to each loss, since bursts overflow a queue that empties in every tick. The brink is the least of eight. | 4.7 to 9.3 | not reached | 1.8 to 11 |
| Slower growth | 0.4 to 3.5 | 3.2 to 4.9 | 0.7 to 6.4 |
| Two losses are enough at a publisher, which sees few. The credit's own growth, slowed for 0.8 s. | 0.5 to 1.4 | 0.7 to 1.2 | 0.6 to 3.1 |
| Every loss with a short queue counts against the brink. Before that, a busy host with 2% loss held counts back in three seeds of four. | 0.5 to 2.2 | 0.3 to 1.7 | 0 to 0.2 |

The first column is at 20,000 datagrams a second, where 1,984 to 2,152 updates are saved, against a limit of 2,000. So that rate is at the edge of both limits. At 23,000, two seeds lost 0.1 and 0.7, and saved 2,360.
Spreading the ticks that publishers leave out at random gained nothing. The window's quicker growth let a long uplink queue for up to 147 ms.

A probe for a late digest also counted as a loss, so pauses of the witnesses halved light publishers' ticks. Resends are now taken off the count when the first sending's stamp comes.

| test | how it had been eased | now |
| --- | --- | --- |
| `AQueueShrinksTheWindowsUntilItStopsDropping` | It allowed 50 lost for 100. | It has its limits and both its rates. With no echoes and a third of the receipts, 40,000 carry all the load, so nothing need be held there. It also runs at 23,000, which is one frame a tick beside the healthy receipts. |
| `WindowsShrinkWhenNoAggregatorKeepsUp` | It only required stale answers. | `WindowsShrinkWhenNoWitnessKeepsUp` has its limits, with three takers on the rate that two shared. |
| `NothingThatComesBehindAHoleIsThrownAway` | Its sizes were halved. | It runs with both. |
| `LossAloneHoldsNothingBackAtALargeIngress` | It had twice the time for its resends. | It has the first time again. |
| `AnAggregatorGetsItsDetourThroughASwitchThatTheWitnessesReach`, `WhatTheClocksDriftInASilenceIsNoQueue` | They were deleted. | The first cuts a witness off too, and the second tests `Crowding`. |
| `ALostEchoAloneCausesNoResend` | Its successor loses every third digest, and so never two in a row. | With 30% lost at random, saving is as prompt as required, but 3 or 4 probes go out in 500 ms where none may. The test expects that failure. Asking a witness before the first probe would cure it, and slow a failover by a round trip. |

The simulator's bound on an aggregator's datagrams failed in seeds 700017 and 710013. Nearly all are repeats of rises, and the floods are drawn at random, so a count with more floods than the healthy one passed the bound with no help from the trouble.
DiskQueries used to hide that, with a slack of 300 datagrams a second. The bound now allows for each further flood what one cost in health.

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

With an early draft of the brink, one whole run each on 16 cores met all expectations: `heavy-loss` saved 16.6 million entries a second and drained in 0.8 s, `choked` lost 59,000 datagrams and drained in 2.2 s,
`narrow-uplinks` drained in 2.9 s, and `held-back` in 1.4 s.
A later draft met those of `outage`, and saved all of `kestrel` for 8 s on a busy machine, with 0.996 fresh and a flag p99 of 52 ms, which both miss.

### The brink is a draft

The last whole run of the simulator's tests passed 1,195 and failed six: all four seeds of `ASprayOnANarrowUplinkDelaysNoFlagInSilence`, `BothKindsOfReplicaAgreeWithinASecondWhileTwoWitnessesAreDown` and `TakesUnderASecondWithEverySwitchDown/5`.
The last two were not traced, and passed after the next change. Since that run, resends behind a late uplink count as losses again, a failover's grace no longer hides losses from the brink, and a witness needs 16 losses in place of 8.
Only some tests have run on the present code:

| test | result |
| --- | --- |
| `ASprayOnANarrowUplinkDelaysNoFlagInSilence` | Seed 2 of four fails, with 93 flags where over 100 are required. All pass if a loss may end a sample, but then `ProbesForLateDigestsAreNoLosses` fails. |
| `BusyHostsHoldNothingBackThoughTheirLinksAreLossy` | Seeds 2 and 5 of eight fail at 2% loss. One publisher shrinks once, and holds counts for about 25 ticks. It is not traced. |
| `AQueueShrinksTheWindowsUntilItStopsDropping` | Eight seeds lose 0.2 to 2.2 for 100 past the switch, so seed 1 fails. Before it they lose 0.4 to 1.8. |
| `WindowsShrinkWhenNoWitnessKeepsUp`, `ASprayLeavesALongQueueOnTheUplinkShortEnoughForSignals`, `ProbesForLateDigestsAreNoLosses` | Eight seeds pass. |

Twelve of the 14 mutants were caught on an earlier draft. `loss_shrinks` has not run. `windows_unbounded` survived the test's restored size, and has not run since the test has both.
Of 200 seeds of `overload-sums` on an early draft, three passed a witness's bound on datagrams. The models and the history checker have not run.
`CallsAreLinearizableUnderEveryFault/2` failed once on an earlier draft, because a witness spun.

The next thing to try is to let a loss end a sample whenever the last stamp was late, whatever sample that was in.
