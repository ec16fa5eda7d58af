# 14701. A fresh answer lacks an update that a stalled switch has stamped

Status: partly fixed

## Found by

One run of `dense-100` for 6 s with release 0.12.0, while the virtual machine's host was taking its cores. It counted one false fresh answer, with 0.91 fresh and an apply p99 of 48 ms. Totals ended exact.
**Its details were not kept, so the cause below is likely and not proved.** Six later runs showed none. `bench/summary.py` now prints the details.

## How it showed

The judge's `false_fresh` counts both parts of P4: updates that were *saved* 20 ms before, and, if nothing was dropped in the run, those that were only *stamped* then.

It was sought with 12 takers of updates and two switches on four shared cores. They had 4,800 updates a second, which is enough for timed turns. A scratch build read every millisecond, and could demand stamped updates despite drops.

| what stood still | reads | false |
| --- | --- | --- |
| Any thread for 5 to 40 ms, just before or after a random reading of a clock | 142,000 | 0 |
| Up to a sixth of all threads, for up to 100 ms, in three runs | 521,000 | 0 |
| Two takers' first threads and three other threads, for 1 to 1.6 s | 237,000 | 10 |
| One sender of a switch, for 20 to 40 ms | 142,000 | 4 |
| One switch's senders, and the other's loop | 142,000 | 0 |
| One switch's senders for about 4 ms, and then some takers for 20 ms. Two of the three runs demanded no stamped updates. | 616,000 | 1 |
| **A switch's loop for 20 to 40 ms in `Egress::start`, after it has woken the witnesses' sender,** with `spread_over_switches` | 237,000 | 37 |
| The same without that setting. One of the two runs demanded no stamped updates. | 237,000 | 0 |
| The same with one switch | 237,000 | 0 |

All 52 lacked only a stamped update. **None lacked one that had been saved 20 ms before,** went down, or failed to name a publisher. One was stamped at 9.9369 s, saved at 9.9428 s, and missing at 9.9577 s from an answer whose age was 18 ms.
The runs with 37 dropped nothing, so the judge's own rule counted them. A stalled sender usually drops signals, after which the judge demands no stamped update. That hides the fault from most attempts.

## Cause

A switch stamps an update, and stands still before a replica has its copy. Receipts still come through the other switch. They tell only what the disks have, so for the length of a sync they prove times after the stamp without the update.
The replica has never seen the stamp, and stays fresh until the last such proof is 20 ms old. With one switch, the update is ahead of those receipts in the same queue. With two, timeouts and resends bring both into use.

P4 promises stamped updates only on a healthy network, and a switch that holds frames back is not that. But the judge takes any run with no drop and no planned fault for healthy.

## Ruled out by reading

- A switch reads the time of a Welcome after it has received the Hello, and a replica dates the Hello before it sends it. A stamp is dated before it leaves. So a stall makes a proof older.
- `Clock::now` takes no stall for a suspension, because `lead_of` repeats a reading that was interrupted.
- A short read takes its totals and its freshness under one hold of the lock, and takes both again after `Loop::stand_in` or a wait for a turn.
- A proof advances only when its vector is in the totals. So a reader that comes between two trains, or into a partial merge, gets an older one.
- The benchmark takes `asked` before a read, `answered` after it, and the times of saving and stamping after the event. A stall there only makes it demand less.

## Fix

Each Progress now says for how long its witness has held updates that are not on its disk, and a taker adds that time to its age. So a fresh answer has every update that had *reached two witnesses* 20 ms before, whether or not it was saved. That covers the row with 37 false answers, in which the witnesses' sender had been woken.
Progress has four more bytes. In [three alternate runs](../runs/figures-0.14.0.md), `dense-100` was 0.983 to 0.985 fresh, against 0.986 to 0.989 with 0.13.0. This change is the likely cause, but was not timed by itself.

The first version set τ itself back. A taker can date only a τ that is later than one of its last two samples of the switch's clock, so with slow disks it would have had no proof at all, and never caught up. The separate field leaves the proof of what is saved as it was.

What is left is an update that a switch has stamped and given to nobody. Take two histories with a spare switch B. In the first, B stamps an update and stands still. In the second, it stands still a moment sooner. Every other node gets the same datagrams in both, until the publisher sends the update again through A. The first history needs a stale answer 20 ms after the stamp, and the second allows a fresh one.
So a node could keep that half of P4 only by calling itself stale whenever any switch has been silent for 20 ms, until every publisher has been heard since. Each switch would need to send every taker a datagram in each tick, and the loss of an idle spare would cost up to 300 ms of freshness. That was not built. Nobody can act on such a stamp meanwhile, since a publisher learns it only with its acknowledgment. Another model [tried to break this argument](../runs/review-operations-inputs-0.14.0.md), and could not.

## Test

`FreshnessRules.WhatAStalledSwitchGaveOnlyToTheWitnessesMakesAnswersStaleWhileTheirDisksSync` failed with all three of its seeds before the fix. The mutant `unsynced_ignored` takes the rule away. The new rule also covers the test that used to catch the mutant `fresh_while_updates_wait`, so that now has one in which no witness gets the update.
