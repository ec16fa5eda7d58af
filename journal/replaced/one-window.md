# One window

This replaces [heavy-first.md](heavy-first.md). Every figure is from a single run, most of them shortened, on a 32-core virtual machine that other
work kept at a load of 13 to 165. They show which way a change went, and are no measure of speed.

## What kept 0.3.0 down

We first added counters by kind of datagram to 0.3.0, and changed nothing else. These are thousands a second from the switches, at half of Kestrel's load.

| scenario | updates | Saved | echoes | million entries a second | outcome |
| --- | --- | --- | --- | --- | --- |
| `stall`, 14 s | 368 | 174 | 67 | 15.2 | Drained after 14.4 s, with 7 cores in use. |
| `heavy-loss`, 14 s | 309 | 422 | 56 | 6.3 | Never at rest, with 48 million keys held. |
| `choked`, 16 s | 447 | 239 | 81 | 18.8 | 4.3 million datagrams dropped, and 2.9 million sent as repairs. |

The counts and the code give this loop. The controller limited entries, but never sent fewer than a frame a tick, and live and drained entries took
separate frames. So under loss it cut the entries to a third, and the updates by only a sixth. Late receipts made publishers send offers, each
offer brought a multicast Saved, and any node that had moved made the witnesses send all of them twice. Saved became the largest kind. Overdue
receipts then lowered the allowance again, and it grew by at most 1.5% a tick. In `choked` it hardly slowed down at all.

We did not reproduce the lasting collapse with these counters. `low-limit` for 6 s recovered.

## A pace, and not a window of frames in flight

We dropped a window like TCP's on paper. The time to an acknowledgment is 10 ms in health and ten times that under loss, so the window
would have to grow tenfold. When the loss ended, it would all leave in one tick. The controller therefore sets frames for each tick. The age of the oldest
unsaved update shuts the window, and a fixed share of the witnesses' room for early updates caps it.

The signal had to see a queue of 5 ms and ignore 15% loss. The time to an acknowledgment does neither, since it includes syncs and repairs. So the
witnesses measure the least delay of the stamped frames in every 5 ms, and publishers measure how long their frames take to be stamped.

## Each design

| step | what we saw | cause |
| --- | --- | --- |
| The delay was taken from the node's reading of the switch's clock. | `choked` dropped 2.9 million datagrams in 13 s. | Welcomes wait in the same queue, so the reading moved with it and the delay showed as zero. |
| It is taken from the raw stamps, less their recent least. | 72,000 dropped, and 0.98 of answers fresh. | |
| Timeouts halved the pace down to one frame, and it grew only with each receipt. | 8 of 1,260 seeds were not saving normally a second after healing. | At a frame in ten ticks there are few receipts, and the mean delay took seconds to fall. It now also grows below one frame, and halves only while no receipt comes at all. |
| Only first sendings were measured. | With the queue before the switch, 32,000 frames were dropped for 3,000 that passed. | All the credit went to resends, so there were no samples, and the pace grew. |
| Resends were measured from their last sending. | On a 5 Mbit/s uplink with a queue of 150 ms, the pace rose from 4 to 167. | Late echoes passed for those of probes, and made everything look lost. The epoch now tells which sending was echoed. Nothing is probed while echoes come, and nothing grows while they lag. |
| A late tick counted as a queue. | Kestrel on a full machine carried 14 to 17 million entries a second, against 26 to 28 for 0.3.0, and saved almost no processor time. | Lateness now counts only beyond a whole tick, and three samples in a row must be slow. It then carried 27.6 million. |
| Only witnesses were heard. | A drain at 100 replicas left 0.88 of answers fresh with aggregators, and 0.99 without. | An aggregator's second thread is slower than a witness. With its lag in the DiskQuery, two runs gave 0.96 and 0.94. The second also counted the middle aggregator and not the quickest, and made rollups wait for updates. |
| Windows shrank only while the queue was over 2 ms. | In the simulator a queue stayed full, and showed as 1 ms. | It never emptied, so the least delay crept up with the allowance for drift. A queue now counts until it has emptied. |

## Where it stands

| scenario | result |
| --- | --- |
| `choked`, whole | No flood missed, drained in 3.4 s, 158,000 datagrams dropped, witnesses at 433 MiB. |
| `stall`, 15 s | Drained in 1.6 s, and one flood missed. At a load of 150, a run before the last changes took 7.9 s. |
| `heavy-loss`, 12 s | 18.6 million entries a second, drained in 0.6 s, converged in 978 ms, witnesses at 489 MiB. Only 0.14 of answers were fresh. |
| `no-witnesses`, 21 s; `low-limit`, 8 s; `outage` without aggregators, 30 s | Drained in 2.0, 1.2 and 3.4 s. The first two ran on an early draft. |
| `spray`, 18 s | Drained in 5.1 s, with 0.75 of answers fresh and ticks up to 80 ms late. This was before the aggregators were heard. |
| `kestrel` on 20 cores, 12 s | No flood missed, witnesses at 709 MiB, and at rest. It carried 16 million entries a second. |
| 50 replicas, with the witnesses' links at about a tenth of the need for 7 s | Exact totals, no flood missed, witnesses at 166 MiB. |

We never saw `kestrel` keep all its entries, or `spray` keep 0.99 fresh. The machine was never idle enough to say whether the window is the cause.

## What is left

A queue alone takes the pace no lower than a frame a tick, because a longer route looks the same for some seconds. Going lower needs a loss that the
publisher sees. So in the last row above the witnesses' links went on dropping, and the timeout did the limiting. Counting overdue receipts as such a loss is the next thing to try.
