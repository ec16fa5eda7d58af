# Repair and failover

## Whom to ask, and when

A loss can be found in two ways: a gap in the switch's sequence, or by identity, from the publisher's next update or a
witness's receipt. Identity alone is enough to be right, so the sequence gets one request and no retries.

To see what the sequence buys, we ran `lossy.toml` with `repair_by_sequence` on and off (3321f19, 5 s runs, beside other
scenarios):

| | apply p99, ms | flag p99, ms | repair bytes over bytes lost |
| --- | --- | --- | --- |
| 40 replicas, ticks spread, with | 2.9, 3.4 | 18.2, 19.5 | 0.55, 0.56 |
| The same, without | 4.7, 4.4 | 19.8, 20.6 | 0.57, 0.44 |
| 300 replicas, ticks aligned, overloaded, with (a7750b5) | 41 | 81 | 1.14 |
| The same, without | 33 | 71 | 0.46 |

We expected it to save most of a tick. It saves about 1.4 ms, because a receipt comes every 2.5 ms and reveals the same
losses. Under overload it buys nothing, and it more than doubles the repair traffic: every reordered frame looks like a gap.
It stays on, since the flag time is the main figure.

Requests go to a random peer, so a loss that all share is spread over all. We did not build the filter in the switch that
would merge such requests. On one machine it was never missed. Behind a leaf on a slow link it was: every replica on the
host asked for the same updates over that link. [storms.md](storms.md) has the cure.

## The tail under loss

We suspected repair's timeouts of making the flag tail in `lossy.toml`. Answers now have an end, so a peer that lacks a frame
costs one round trip, and the timeout follows the peers' answers, not the switch's batch. It made no difference to flags:

| 100 replicas of `lossy.toml`, one run each | flag p50, ms | worst flag | apply p99 | repair over bytes lost |
| --- | --- | --- | --- | --- |
| Simulator, 3 ms batches, before | 18.2 | 20.0 | 6.3 | 0.63 |
| The same, after | 18.2 | 20.4 | 6.4 | 0.71 |
| Real processes, 2.5 ms batches, before | 18.3 | 23.2 | 4.4 | 1.11 |
| The same, after, and with other work on speed | 18.1 | 22.9 | 4.0 | 0.63 |

A flood at twice the limit is flagged on the next tick even if a few updates are missing, so that tail was processor time.
The slowest applies are probably updates lost before the switch, which wait for their publisher's resend.

## One switch at a time

Spreading publishers over both switches gives every subscriber two batches in each interval, and waking is a large part of
its cost. So by default all use the first switch that works, and the second only answers subscriptions. We chose that on
reasoning, and did not time the two against each other. `spread_over_switches` gives the other behaviour.

A resend goes through the other switch at once, without waiting to decide that the first is dead. That was meant for bursts
of loss, which a second link does not share, and it makes failover cost one timeout for each update. In `failover.toml`,
which kills or pauses a switch every 3 s, the worst flag in three runs was 34 ms.

## Snapshots over UDP

The starting design had TCP. Pulling pages over the existing datagrams needs a window of its own, about 60 lines. In return
snapshots are signed like everything else, obey every injected fault, and run in the simulator, which found a livelock in them.
