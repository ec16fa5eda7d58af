# What an aggregator's exact lane costs

## The problem

At Kestrel each of three aggregators takes 40 million entries a second, and together they answer 8,500 reads and 4,800 polls. With 80 replicas, a fifth of that load, the three took 2.0 cores:
0.33 in wake-ups, 0.23 in putting entries into buckets and emptying those, 0.11 in decoding, 0.07 in the ledger's totals and 0.05 in searching buckets.

All figures here come from a 32-core virtual machine with a load average of 60 to 300, and the profiles from builds at `-O2`. The same function's cost varied by a factor of three between runs.
So each gain is given by a count, by a benchmark on one core, or against a function that the change left alone. Nothing here was measured at 400 replicas.

## What was changed

| change | measure | before | after |
| --- | --- | --- | --- |
| Entries go into their buckets by runs, in copies of 16. A spill is a branch. | ns an entry on one core, beyond decoding, two alternate runs | 7.1, 7.2 | 2.7, 3.8 |
| A bucket is searched in stretches of one length. | Millicores in searching, at `-O2` | 44 to 66 | 19 to 30 |
| The first thread answers short queries while the second sleeps. | Times a second that it wakes the second, in each aggregator | about 1,150 | about 550 |
| The second thread fetches a feed two datagrams ahead. | Its time in decoding, over the first thread's for the same updates | 2.2, 2.5 | 1.0, 0.9 |
| A feed is allocated once. | The first thread's millicores in copying and allocating | 56, 62 | 46, 44 |
| A saved vector is a B-tree. It was taken back, since GCC 12 warns of array bounds inside Abseil's. | Millicores in the two lookups of each update | 21 to 28 | 16, in one run |

The count of wake-ups is from one run with counters. "Before" adds the handovers that were answered in place, 450 to 720 a second. Those grow with the replicas, and most of the rest do not.
In one run before and one after, the second threads went from 0.88 to 0.59 cores, while the ledger's totals, which nothing changed, went from 0.16 to 0.18. The aggregators as a whole went only from 2.4 to 2.2.

A block's keys rise within each group, so at Kestrel 8.8 entries in a row belong to one bucket. Added singly, each waited for the store of the bucket's end before it. On a quieter core, in ns an entry beyond decoding:

| | two runs |
| --- | --- |
| Singly | 4.3, 4.7 |
| Singly, with a branch for spills | 4.1, 4.1 |
| By runs, found with plain code | 3.8, 3.0 |
| By runs, each found as it is copied, with AVX-512 | 3.0, 2.8 |
| **By runs, all found first with AVX-512** | 2.5, 2.3 |

The cost of searching was partly an accident of the build. GCC 12 vectorises a loop of unknown length only at `-O3`, so a release build never paid all of it.

## What was not done

- **A socket of the second thread's own for queries.** It saves the same wake-up. But that thread would need its own inbox, its own path through the impairer, and a lock on the addresses, which change while a node runs.
  Answering in place took 25 lines. It is limited to eight queries of eight keys in a turn, and to times when no update waits, so no answer is older than it was.
- **No totals in an aggregator's ledger.** This is now the largest gap: 0.06 to 0.18 cores at 80 replicas, so 0.3 to 0.9 at Kestrel (est.). I expected to save the first decoding too, but an observer is owed each update's size and sum.
  The totals are needed in three rare cases. An image has been installed; a saved body has left the ring before it was fed; or witness 0 asks for a snapshot after the loss of two disks.
  To do without them, the ring must keep bodies until they are fed, the ledger must begin merging again when the second thread stalls, and it must be able to fetch that thread's totals back.
  That is three mechanisms on the paths that rescue saved updates, and they were not tried.
- **A faster decoder.** I took 2.3 ns an entry for the cost of its chain of dependent loads. With the blocks in the cache it takes 0.7, so the cost was memory, which led to fetching the feed ahead.
  A plain load of the bitmap and a vector maximum for the span gave 0.5 to 0.6, which is within the noise of a whole node.
- **Fewer wake-ups for feeds.** About 320 a second bring updates, and 95 only a newer proof. Taking the latter in place would save about 0.01 cores in all (est.).
- **Fewer DiskQueries.** Their interval is the least age of an answer.

Seeds 53,000,000 to 53,004,999 ran across these changes, and none failed.
