# What past lives cost

## The problem

In a 30-minute soak with 2,436 process starts, the surviving witness's memory rose from 62.9 to 70.2 MiB, and a replica's from 45.7
to 48.1. That could be a leak, state for each past life, or the allocator.

We killed and restarted 15 of 16 idle replicas in a loop, and watched the nodes that stayed.

| replica starts | 0 | 3,600 | 7,200 | 10,800 |
| --- | --- | --- | --- | --- |
| Witness, MiB | 60.0 | 60.5 | 63.2 | 65.2 |
| Replica, MiB | 41.8 | 42.3 | 43.9 | 46.2 |
| Witness's log, kB/s | 17 | 304 | 592 | 880 |
| Ready, median and worst seconds | | 0.04, 0.18 | 0.05, 0.14 | 0.09, 0.58 |

So a life costs 0.4 to 0.5 KiB, of which 384 bytes are its `Stream`. That explains at most 1.2 of the soak's 7.3 MiB. The log grows
because each trim record, five a second, names every life.

For the rest we ran the history checker's faults for a minute, with the witness under heaptrack. Its heap rose in steps
from 1.1 to 1.8 MB and peaked at 2.9. At exit 353 kB were left. So nothing that a minute of faults reaches is leaked. The soak's figures are the most in each
sixth, and an earlier soak's fell as well as rose. We take the rest for buffers and allocator pages that stay at the
size of the worst fault so far, but did not trace a whole soak to prove it.

## Why lives are kept

A node that forgot a life would take a late copy of its first update for new, and count it twice. To forget safely, all nodes would
have to agree on a floor for each publisher, and the digest in receipts and the snapshot's format would change with it. That is
too much for 5 MiB in 10,000 starts, so [deploy.md](../docs/operations.md#upgrade) states the cost.

## What the loop found

The first run never reached 7,200 starts. Past about 6,000, the eight replicas behind one leaf, all starting together, were
no longer ready within 10 s. Each lacked a few updates of every past life. That is below the 32,768 updates at which a snapshot
takes over, so they repaired thousands of streams, and every turn of repair looks at all of them. We did not profile it.
A node that lags on more than 2,600 streams, twice the most replicas, now takes a snapshot. The table is from after that change.

## What was cut later

The table above is from release 0.2.0. Three things have changed since, none of which needs a floor:

- A trim record names only the streams that have moved, so past lives are written once in each log, not five times a second.
- A life that never published is left out of vectors, images and logs once a later one exists. Knowing of it is the same as not.
- A lost page of a vector is asked for again. With 200 pages and 10% loss, no whole answer would ever have arrived. The test of
  that case completes it with fewer than 240 pages.

We looked again at forgetting lives that did publish, and again kept them. A replica that is cut off may hold a dead life's last
unsaved update for any length of time. Once the witnesses had closed that life, the update could be neither saved nor taken out of
that replica's sums, and the vectors that name rollups would have to be renamed everywhere at once. `reshard` does start a cluster's
history afresh, as a side effect.
