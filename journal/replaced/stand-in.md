# A stand-in for a crowd's leaf

Release 0.3.0 replaced this with [a standby leaf](../standby-leaf.md).

## The problem

A crowd is four or more replicas with the only leaf on their host. When it left that leaf, each member took a whole stream over
the host's link, and [a storm](../storms.md) followed. So a crowd learned to wait up to 500 ms for a leaf that had once answered 8 ms
late, and stayed 1 s with one that could not hear a switch. Both broke P8: the [independent check](../independent-check.md) saw 19 late
flags at a leaf's death. And on a link without room for a copy each, a dead leaf starved its crowd until it was started again.

## Options

| option | why not |
| --- | --- |
| Learn patience more carefully | Done twice already. A stalled leaf and a dead one look the same for as long as the stall lasts. |
| Two leaves on every host | It doubles the link's load at all times, and helps only those who set it up. |
| Live on repairs while the leaf is away | Lines already fetch once for all. But no receipts come that way, so nothing is fresh. |
| A replica takes over the leaf's port | It cannot while the leaf is only stalled. |
| **One replica passes the stream on** | Chosen. Leaving then costs one copy, so nobody needs patience. |

A stand-in passes on whatever its own link brings, and looks for a leaf as it would anyway. So there is no election and no new
message, and a replica that alone has lost the leaf costs the link nothing. It reads nothing, so it may be partial or still catching
up. The leaf's own link always carries everything, so there is room for a stand-in to take everything too.

## Results

In the simulator, with 12 replicas behind the link of `storm.hpp`. Traffic is in milliseconds of the stream.

| | with patience | with a stand-in |
| --- | --- | --- |
| The leaf stalls three times, then dies during a flood | Flags late | In time, at each of 32 moments |
| The leaf dies, and the link has room for 3.3 streams | Stale | Every answer fresh, with 0.9 to 1.1 extra streams |
| The same with the first stand-in dead before, or dying later | Late or stale | In time, at each of 32 moments |
| Five stalls, with room for 1.5 streams: extra and lost | 634 and 541 | 190 and 0 |
| Fresh again after each of those | 211 ms, then at once | 0, 58, 126, 0 and 57 ms |

The last row is the price. Every stall now costs a second copy while it lasts, and the repair of about 12 ms.

With real processes, the check's own command (seed 4103) raised 1,950 of 1,950 flags, the latest after 27 ms where it had been 103.
Seed 5207 raised 1,756 of 1,756 within 27 ms. Loopback has no narrow link, so that part is only simulated.

## Faults on the way

- **Padding.** The one copy was 1.4 streams, because a leaf pads its trains freely for subscribers that it takes to be near.
  It now pads for guests as little as a switch does.
- **A late link looked like a lost one.** Without the 1 s stay, frames that were only held up for 15 ms moved the crowd, and
  added 56 ms of traffic to the queue. A leaf asked only the switch in use, and so reported one switch lost. Now it asks all, and a
  crowd gives a leaf that has lost all of several 100 ms. No single lost link looks like that.
- **Chains.** After a lost link, half the crowd took the second stand-in, which fed from the first and had answered sooner.
  Those now move up after 300 ms.
- **Partial subscribers missed copied repairs** of other topics, which they need once the manifest is lost too. Leaves had the
  same fault. It made one flag late in 32,000 seeds.
- **A wait for the rest of an answer** could be 13 ms after a slow spell. That made two flags late in 36,000 seeds with a crowd.
- **A promise of a body that was gone.** With rings of 4 KiB, the head of the line for snapshots waited on a neighbour's promise,
  while that neighbour took its snapshots, which lacked the same update. One seed in 36,000 stayed stale for over 100 ms. The
  neighbour now passes the bad news on, and those that wait take a snapshot. Having them fetch for themselves was tried first:
  after a long overload, 4 of 48 seeds then took over 1 s to converge. With neither it was 2, and now it is 1, so that tail is not cured.
  Taking any Gone from that neighbour as the news made one flag late in 30,000 seeds, so the news has a mark of its own.

After these, 30,000 fresh seeds that all had a crowd had no failure. Of 48,000 ordinary ones, a fifth with a crowd, one failed.

That one and an earlier one missed a flood of 1.15 times the threshold for other reasons: see
[protocol-bugs.md](../protocol-bugs.md#22-two-more-ways-to-miss-a-short-flood).

## On real hosts

The simulator's code takes no time, so it could not show what passing on costs. We ran `fleet-400` and killed leaves in turn: 12 for
2 s each in the first four rows, and 24 for 1 s each in the rest. The last six rows had the same machines. Each row is one run.

| build | flag p99, ms | worst | missed floods |
| --- | --- | --- | --- |
| As above | 81 | 127 | 0 |
| The stand-in tries its own tier first | 91 | 246 | 0 |
| Lateness is judged for each switch | 75 | 258 | 0 |
| The same, profiled | 414 | 1,229 | 38 |
| The same | 214 | 389 | 1 |
| Early updates are held in memory that was touched at the start (e8fa302) | 374 | 1,824 | 63 |
| Not that, but the stand-in has a leaf's priority | 266 | 952 | 4 |
| And it never falls silent for a backlog | 40 | 90 | 0 |
| It falls silent after 100 ms of backlog (5c5bd2d), twice | 187, 41 | 1,177, 53 | 8, 0 |

In the first run one crowd lived on repairs for the 2 s that its leaf was dead. We guessed that its stand-in had picked the leaf that
still sent to the dead one, over the same link. That was not confirmed.

The later collapses were on the slowest hosts. Their profiles showed no idle time, and a quarter of it in page faults and in holding
early updates. So we gave those warm memory, and it changed nothing: the holding was a result. The loop was that repair gave the
stand-in a backlog, it fell silent as designed, and the move opened a new gap. Never falling silent did best, in one run, but would
keep a crowd behind a stand-in that is slow for good. After 100 ms is the compromise, and it still collapsed at one death in 48.
The next thing to try is to fall silent only when the frames are really late, and another stand-in's are not.

That change made a simulator test fail, which had been passing by luck: it failed at 20 of 30 starting moments before the change,
and 22 after. Three copies of the stream nearly fill its link. Subscriptions now lapse after 1 s and not 2, so a dead leaf's copy
ends sooner, and it failed at none. That shortens the exposure and does not remove it, as
[the outside check](../independent-check.md) then showed. The manual asks for a wider link.
