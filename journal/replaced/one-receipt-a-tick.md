# One receipt a tick

## The problem

A replica got 4.1 receipts a tick in `kestrel`, where one from each witness would do. A witness sent a block a receipt after every sync that held one of its publishers, and a switch's batch or a sync
often falls between them. On one machine a block's publishers tick together. Where each kept its own clock, every sync held one, and a replica got 14 receipts a tick.

## Options

| option | why not |
| --- | --- |
| At most one receipt for a block in each tick. | Whoever just misses it waits a whole tick, and does so at every tick. |
| Wait for the publishers of the last receipt. | A block that has split in two stays split, since each half waits only for itself. |
| Always wait 3 ms. | A lone `publish` would wait for nobody. |
| **Wait up to 3 ms, and only for a publisher that has had something saved in two ticks running and is due again.** | Chosen. |

The first three were weighed on paper.

## What it gains by itself

These are from the simulator, with 400 replicas that only publish, at every tick. The time runs from an update's sending until its second receipt leaves the switch.

| longest wait | ticks together: receipts a tick | ms | ticks spread: receipts a tick | ms |
| --- | --- | --- | --- | --- |
| None | 4.99 | 6.9 | 13.77 | 5.9 |
| 2 ms | 3.87 | 7.8 | 8.87 | 7.7 |
| **3 ms** | 3.00 | 7.8 | 6.96 | 8.4 |
| 4 ms | 3.00 | 8.0 | 5.67 | 9.2 |

So it costs about a millisecond where ticks fall together. A replica that dozes reads its receipts at its next tick, and saw no change there, but 2.6 ms more where ticks are spread. With only one replica in twenty busy, receipts went from 3.84 to 3.66 a tick,
and the wait did not grow. Most of those are the repeats for idle publishers. Cores were not measured.

The spread columns led to phasing ticks on the common clock, so that a block ticks together on any machines. With that in place the wait takes receipts from 4.10 to 3.03 a tick, and the time from 8.1 to 9.1 ms.

## Allocation

A witness of an idle cluster with 12 replicas and three aggregators called `operator new` 8,800 times a second. With buffers kept for disk reports, syncs and the check of its files, that is about 2,700.
Nearly all of the rest is the exchange of vectors with the other two witnesses every 20 ms, and does not grow with the traffic.
