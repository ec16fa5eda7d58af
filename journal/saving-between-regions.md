# Saving between regions

## The problem

Release 0.10.0 saved 0.5 of the 40 million entries a second in `world`, and acknowledged them after 10 s. In `continent` it sent 16 Gbit/s between regions. Reading the code gave five causes.

- Every replica greeted all twelve switches, and most sent through the first. Each rollup crossed an ocean once for every replica.
- One estimate averaged the round trips to all switches, and a peer was given at most three times that to answer.
- Witnesses took over from each other's digests after about 20 ms, which is less than the way between them.
- A publisher could have on its way only what it saved in 96 ms.
- The credit grew by a mean over twice the time that saving takes, and so hardly at all.

## The design

One history stays, with three witnesses. [docs/fabric.md](../docs/internals/fabric.md#regions) has the rules. The choices were these.

| question | chosen | other ways, and why not |
| --- | --- | --- |
| How frames reach a region | Each switch subscribes at the other regions' switches, as a leaf would. | The witness could send to one switch in each region. That multiplies its sends by six, and needs an echo and a pace for each. It would also do nothing for takers of updates. |
| Once or twice | Both of a region's switches fetch all, and each replica takes imports from one. | Fetching once saves five streams of rollups, some 400 Mbit/s in `world` by estimate. But a failover then loses a whole round trip of digests and pages, up to 236 ms. |
| Who speaks | A witness that is alone in its region speaks for itself every 30 ms. | With one speaker in Virginia, Singapore waits 272 ms and not 203, by the map. A listener would also be ahead of that speaker for its own nearby publishers, and so never fall silent. |
| How often a stamp is told | Once by each witness | Repeating the oldest 32, as in one region, repeats those that the publisher already has, and needs two datagrams for a block. |
| A round trip for each peer | One for each region, measured at its switches | One for each switch has a tenth of the samples at a spare, and would have changed the failover within a region, which many tests pin. |
| The wait before a resend | The publisher's quickest saving, and one digest more | The declared round trip may be wrong. With paths ten times as long as declared, the measured wait caused no resend. |
| Parity for updates | None | A loss on one path stalls one witness, and the other two save. The 99th percentile is under 300 ms without it, and parity for each tick would add about a third to the traffic. |

Only the chosen ways were built. The figures for the others are worked out from the map, and were not measured.

## Results

In the simulator, on the map of `world` with 0.1% loss. The *lag* is the age of a replica's oldest count that is not acknowledged, sampled at all replicas every 10 ms. The large runs have 72 replicas that only publish, 1.5 million keys,
and as many frames as the real scenarios, but fewer entries in each. Code and disks take almost no time there. Each row is one seed.

| | 54,000 frames a second, as in `world-faults` | 107,000, as in `world` |
| --- | --- | --- |
| Lag in ms: median, 99th percentile, worst | 176, 259, 299 | 180, 287, 349 |
| Resends, fetched stamps and failovers | None | None |
| Repairs asked for in a second | 105 | 253 |
| Updates and digests between regions | | 3.1 and 0.1 Gbit/s |
| Lag with one core lost: 99th percentile, once settled | 387 | 468 |
| That core returns with an empty disk, until all are ready | 2 to 2.5 s, with one snapshot | The same |

After a cut of 3 s, a region whose busiest replica fills 28 frames a tick drained in 2 to 3 s.

On real processes, a tenth of `world` with one meter filled four cores of a busy machine. It saved all 4 million entries a second, with an `ack_p99_ms` of 350 through the death of a switch.
With all eight meters, their threads and the switches' took those four cores in real time, and the witnesses starved.

## What each change gained by itself

The fabric, the lone witnesses and the credit were built together, and have no separate figures. These came later.

| change | before | after |
| --- | --- | --- |
| A replica's distance from its own switch no longer counts as a full uplink, and a long hole is fetched from whoever last helped. | Takers of updates drained 11.4 s after a cut. | 1.0 s |
| Repair has a window on its way for each 25 ms of distance, and asks no publisher for what is saved. | 5.5 s to repair two streams of 12 frames a tick after a cut of 2 s, at a round trip of 500 ms | 1.3 s |
| Switches on a map gather stamped frames for 2 ms. | 131,000 trains in 6 s, and 1.55 cores for the switches | 103,000 and 1.47, in one noisy run each |

## What distance costs a replica

With 40 replicas on four full cores, a replica took 0.029 cores on the map, and 0.023 to 0.026 without it. It woke 2.4 times a tick against 2.2, and received fewer datagrams. It resent nothing and fetched no stamp.
No function of the exact lane was among the largest differences of two profiles, which were switches of context and the benchmark's own delay. Twelve switches cost about one core more than two, since each wakes 2,000 times a second for signals.

## Wrong guesses

- A publisher that is cut off should keep its pace. The first test for that was a sharp fall in what it saved. But that also held after any spray, and the credit would never have shrunk again. It now goes by 200 ms in which nothing at all is saved.
- Takers of updates looked no harder than takers of sums. But a taker sees its own update come back stamped from its region's switch, even during a cut, and so never resends it. The witnesses must fetch all of it, which showed the first two rows above.

## What is left

A loss between a replica and its own switch is found only by a digest, so it costs a second journey. With 0.1% loss on every link, the 99th percentile was 440 ms and the worst 515. An echo from the switch would cure that, at a send for each replica and tick.
A publisher that starts far above its floor takes about 2 s to reach its pace.
