# Reads are late on a slower machine

This is open. The cause has not been found, and no change has been tried. All that follows the first section comes from reading the code, and was not measured.

## The problem

In one run on a slower machine, `kestrel` saved all 40 million entries a second on 25 of 32 cores, with an apply p99 of 27 ms and an ack p99 of 31 ms. But only 0.92 of its reads were fresh, against a target of 0.999.
The read p99 was 207 ms, and the p99 of the age of a replica's own totals was 1.95 s.

| reads | count | seconds into the run |
| --- | --- | --- |
| Skipped | 15,676 | 1.8 to 2.4, 6.0 to 6.2, 9.9, and 31.5 to 31.9 |
| Refused and stale | 1,648 and 8,764 | 4.9 to 7.6, and 30.0 to 30.1 as a switch died |

Each replica reads every 47 ms, and skips a read that cannot start within 20 ms. So a skip means that the reader had no core, or that its last read took over 67 ms.

## The suspects

| suspect | what the code shows |
| --- | --- |
| Readers wait for their own replica's first thread. | This is the likeliest. That thread holds the readers' mutex for a whole turn. `Loop::receive` takes every page that the fast thread has passed on, up to 8 MiB, outside its limit of 6 ms. Three of the four bursts of skips had no stale or refused read, which a silent witness should have caused. |
| Folding feeds on itself. | `RolledTotals::work` makes up for 110 ms in one turn, and its pace doubles with each rollup that piles up. A turn folds 9% of a rollup while two are held, and more than a whole one with six. A rollup's head wakes all 400 replicas together. |
| Readers get no core. | The benchmark's reader asks for no priority. The first thread of a replica that serves peers has a nice value of -3, and ticks, switches, meters and witnesses run in real time. |
| A witness drops queries past 8 MiB of backlog. | This is unlikely. In `kestrel` the limit is now 64 MiB, an eighth of the ring, or about 370 ms of the stream. An apply p99 of 27 ms leaves little room for that. |
| A witness codes an image or sweeps a rollup while queries wait. | Both go a segment at a time, with queries answered in between. An image is not asked for during a cut, though one that meets a cut just begun finishes it in one turn. |
| A witness's real time runs out. | On 32 cores each thread may use 9 ms of every 10. No counter says whether one ran out. |

A reader that is late can also lose an answer that has come. While it listens for its reply, the first thread leaves the replies' socket to it, but still runs `Reads::poll`.
If the reader has no core or no mutex until the read's deadline, that ends the read from the replica's own totals, as stale or refused, while the reply lies in the socket.

## What to try, in order

1. Have the first thread take waiting replies before it ends a read, and wake the reader that listens.
2. Bound the pages and the folds of one turn, and let a waiting reader have the mutex between turns.
3. Count the reads that reach their deadline, and the times that a witness leaves real time.
