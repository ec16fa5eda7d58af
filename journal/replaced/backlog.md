# Slowing down for a full network

The longer ticks below have been replaced: see [heavy-first.md](heavy-first.md).

## The problem

When the stream is more than the links below the switch carry, publishers went on at full speed until 1 s of their updates was
unsaved. The backlog then took 1.7 to 5 s to cross after publishing stopped ([fleet.md](../fleet.md)), where P3 promises 1 s.

`tests/sim/backlog_test.cpp` shows it with 16 replicas on two hosts and a host for each witness. Every host is behind a queue
with tail drop, and the links stay narrow after publishing stops. Each figure below is one run with that file's parameters edited.

## What we chose

Once a publisher finds the network full, it carries a tick forward while anything is 40 ms overdue, up to ticks of 100 ms.

| skew of keys | link, share of the stream | queue, ms | overload, s | converged before, ms | after |
| --- | --- | --- | --- | --- | --- |
| 1.1 | 0.8 | 20 | 3 | 326 | 230 |
| 1.1 | 0.8 | 200 | 3 | 580 | 438 |
| 1.1 | 0.5 | 20 | 1.5, 3, 5, 7 | 2,975, 1,919, 2,046, 1,923 | 1,433, 985, 803, 782 |
| 1.1 | 0.5 | 200 | 1.5, 3, 7 | 2,192, 1,443, 1,224 | 1,441, 1,016, 721 |
| 1.1 | 0.3 | 20 | 3 | 7,206 | 5,650 |
| 0.7 | 0.8 | 20 | 3 | 526 | 325 |
| 0.7 | 0.8 | 200 | 3 | 662 | 622 |
| 0.7 | 0.5 | 20 | 3 | 2,246 | 1,361 |
| 0.7 | 0.5 | 200 | 3 | 1,569 | 1,281 |

Every case gains, and P3 is still missed in 6 of the 14. Counts that do not merge have to cross sooner or later. It has not been run
across real machines.

## Telling a full network from a fault

Longer ticks delay flags at every subscriber, so the hard part was when not to slow down. Here the link has half of the stream, with a
queue of 20 ms, for 3 s.

| signs asked for | converged, ms | what was wrong |
| --- | --- | --- |
| The unsaved span alone | Not built | Two dead witnesses look the same. |
| Echoes overdue, but still coming | 513 | By reasoning, one host's slow link looks the same, and would delay flags on all others. |
| Also, echoed updates stay unsaved | 587 | One link that loses 80% also loses receipts. Its host carried 30 ticks in 900 ms. |
| Also, two witnesses' receipts show that they are behind | 1,006 to 1,339 | Safe, but a witness that waits for a lost update sends none. |
| The same, and the publisher asks for receipts | 833 to 985 | Chosen. No tick was carried in 15 shapes of one narrow link. |

A limit of 100, 250 or 5,000 ms on the tick made no steady difference, so we took the one that delays flags least.

## What is left

The first model put all witnesses behind one link and counted receipts at their full size, which in so small a stream is a large part of it.
With a queue of 200 ms, receipts and offers then filled the link by themselves. Neither the old code nor the new converged within
15 s at half capacity, and at 0.8 they took 5.7 and 5.9 s. Receipts and offers do not slow down for a full link.

Resends are the other waste. In the case above with the short queue, publishers resent 11,000 updates, more than they published.
