# Overload

The longer ticks below have been replaced: see [heavy-first.md](replaced/heavy-first.md).

## The problem

With a little more work than the machine could do, `box-400` did not get a little slower. Updates were applied 10 s late
and every flood was missed. On a slower, shared machine even `failover` did that. A profile in the middle of a collapse
showed each entry costing nearly twice as much as in a sound run:

| what grew | why |
| --- | --- |
| Duplicates, 35% of all frames | A replica's echo waited in its own socket, so it resent: 74,654 resends for 68,755 updates. |
| The detector, a third of all time | Late updates overflowed the sieve, and each new track searched a long history. |
| Receipts | Every old receipt in the backlog was read, and made requests for updates that were further down the same backlog. |
| The kernel, zeroing pages | Sockets held seconds of traffic. |

## What we did

A node that cannot empty its socket holds its timers and skips receipts. A late update no longer counts as if it were
early. And a replica that keeps being late for its tick publishes longer ticks. All replicas carry the same stream, so its
own lateness is a fair sign of everyone's. A replica that only publishes, on a sound host, is not slowed by others.

| `box-400`, 6 to 8 s, other work on the machine | deliveries a second | flag p99 | floods missed |
| --- | --- | --- | --- |
| Before | 3.5 million | none flagged | 90 of 90 |
| After | 12.5 million | 199 ms | 0 of 64 |

## What did not work

- Backing off on the round trip to the switch. We dropped it on paper: jitter on a long link would look like overload.
- A threshold of 2 ms, with one unfinished turn counted as a backlog. It fired at `kestrel-sample`'s subscribers, whose
  ordinary batch is that long, and at replicas that were catching up. It is now 3 ms, and two turns in a row.
- We expected half as many updates to cost far less. They cost about a tenth less, because most of the work is for
  each entry and each wake-up. Longer ticks stop the collapse but do not buy back much latency.
- Real-time priority for the switch did no better than nice -15. With neither, one run in three collapsed.

## Snapshots

In `failover` the slowest flags, up to 132 ms, came just as isolated replicas were healed. Making an image touches 8 MB of
fresh memory, which is very slow on a virtual machine, and a healed replica's backlog set every detector searching.
Witnesses now serve first and keep that memory, and the sieve ignores traffic more than 150 ms behind the rest. The worst
flag in the next run was 39 ms. We changed both at once, so we cannot say which mattered more.

## A false flag from a stall

The independent check found every replica flagging a crowd at 0.9 of the limit, after one ingress had been stopped and
continued many times. A tick's end was the clock read before its sources were drained. A stall between the two put 100 ms
of traffic into a 10 ms span. We had seen this race while designing, and dismissed it because a stopped process adds no
counts. A socket goes on filling, though. The span now ends when the gathering did, less the usual delay. It may then
overlap the next, and subscribers leave the overlap out, so the error is always an undercount. Skipping a tick that
took long was the other option, and would have starved an ingress whose ticks are simply large.

## One subscriber, a second behind

With the machine half idle, a single subscriber of `kestrel-sample` still fell 2 s behind and missed 12 floods. Our guess
is that it shared a core with a witness of much higher priority and never slept, so that the kernel never moved it.
A replica with unfinished input now sleeps for an instant in each turn. One run each, flag p99 in ms:

| | `kestrel-sample` | `dense-100` | `box-400` |
| --- | --- | --- | --- |
| Before (20 s runs) | 306, 12 missed | 47 | 1,015, 18 missed |
| With the sleep (8 s) | 81 | 24 | 287 |
| And switches and witnesses at nice -9, not -18 | 29 | 23 | 1,005, 86 missed |

So switches keep -18 and witnesses take -9.
