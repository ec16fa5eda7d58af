# A benchmark that a shortcut cannot pass

Release 0.4.0 was about to be rewritten for speed. Each cheap way to gain speed had a hole in the benchmark to hide in, so the holes were closed first.

| hole | what could have passed | now |
| --- | --- | --- |
| A flag was right from a flood's first packet. | A meter that guesses from the first few ticks. | A flag is false until the flood alone has passed 0.9 of a window's limit. A cold key's ordinary traffic is under the other tenth. |
| Each tick was added as one lump. | A meter that cannot tell a flood from traffic that moves. | Every count is marked with its time. |
| All nodes read one clock. | Bins that need perfect clocks. | Each node's host clock is off by its own constant, up to 0.5 ms by default. |
| A replica's own totals were read only at the end. | Slower rollups. | `read_local` is called once a second, checked like any read, and its age is reported. |
| A tick was timed by any one of its updates. | Holding counts back. | A tick is applied, and acknowledged, with the update that completes it. |
| A fresh answer only had to name a publisher that held counts back. | Fresh answers that lack most of the traffic. | An answer is false if it names over half of the publishers, or if over half have been dead, muted or holding for a second. |
| Nodes ran a bare detector. | Any cost or stall in the monitor. | They run the program's own `Detection` and `Monitor`. |

On `held-back`, with the product still that of 0.4.0, the stricter judge found 4,261 false answers, with 4,713 scheduled reads, and an `apply_p50_ms` of 5,545. The old judge had passed
such answers and given 1.2 ms. An existing cluster test, which throttles every node, failed for the same cause, and passed unchanged once the product was mended.

## When a tick is complete

The feeder now runs on the real-time thread, and updates are published on another, which may be ticks behind. So "all that was added has been published" is no longer
true at any particular moment. The feeder logs a running sum for each tick, and an update completes the tick whose sum equals that of the updates.

A plain sum of bytes and packets would not do. In a pure spray every entry is alike, so later packets could stand in for earlier ones that are still held. The packets are
therefore weighted by the key.

Held counts leave in no set order, so the judge can only say that all the ticks of a hold were out by its end. That overstates the time for a hold's first ticks. Following each
key would be exact, and would cost the replica a table as large as the product's own.

## How finely traffic is marked

An ordinary tick has one mark, for the 10 ms up to the moment that it was due. Marking it with the tape's own tick, which begins at a multiple of 10 ms, would have
handed a replica counts up to 10 ms after they passed, depending on its phase.

A flood is added in steps of 1 ms. For a carpet of 10,000 prefixes through 50 ingresses that would be 500 million adds a second, twelve times Kestrel's whole load. So a flood on
100 prefixes or more gets one mark a tick. A flood is steady, so that dates it just as exactly.

## What the benchmark itself costs

The feeder has no wake-up of its own. The replica's usage is measured on the wake-ups of its reads, and only every two or three seconds unless a fault will kill it. Before, all 400
measured themselves in the first instant of the run, which had the most stale reads of a short `quiet-400`. Small ticks are read from the tape 4 KiB at a time.

In one profile of `kestrel`, on an overloaded machine, the benchmark's own functions and its reading of the tape had under 2% of the replicas' samples. That leaves out its wake-ups. Each
read costs one for its timer and at least one for its answer, which is 0.43 a tick at 400 subscribers. No quiet machine was at hand to measure the total.

`machine_cores` is the cores less their idle time. The kernel times idleness exactly, but only samples work at its own tick, which can fall in step with the replicas'.

## The old release

The branch `bench-on-0.4.0` has that release with this benchmark. It adds each tick in `on_tick`, ignores the marks and the clock offsets, and lets replicas meter for each other
where a scenario has no aggregators. Its one change to the product counts the rollup pages that a node receives.
