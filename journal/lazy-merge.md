# Merging lazily

## The problem

The first version (29ca090) added each entry on arrival, with prefetching, and used a residual for each key as the
detector's filter. It passed the small scenarios. On `box-400` it collapsed: 2.2 million deliveries a second of 16, and
no flood flagged. With 250 replicas a profile put the merge at 11 ns an entry, against 4 in a single process.

A small program showed why. It ran 32 threads, each taking turns over 12 tables of 8 MB, as 400 processes do:

| entries added to one table in a row | ns an entry, with the better prefetch |
| --- | --- |
| 3,840, which is one wake-up | 11.0 (7.4 with none) |
| 64,000 | 11.5 |
| 256,000 | 8.1 |
| 1,280,000 | 2.5 |

One thread alone took 3.1 and 1.8. So the machine's memory was the limit, and only a batch that uses each cache line
several times escapes it. A dependent load there takes 41 ns within 8 MB, and 166 ns within 1 GB.

## The options for the detector

Batches of 400 ms are no use to a detector, which needs its own look at each entry.

| option | result |
| --- | --- |
| Look only at entries above 1/N of the limit | Rejected on paper. In `box-400` that is 6 KB and the mean entry is 4 KB, and the lighter entries can still make up most of a flood. |
| Residuals in 4,096 hashed cells | Built, never committed. 3.3 ns an entry under load, as much as the batch itself. |
| No state: pass an entry if it is above a bar that follows the golden ratio, and test marked keys against a bitmap, 16 at a time | About 1 ns an entry. **Chosen.** |

Sampling alone still had the detector following some 90 keys, because whatever passed before a key was marked was lost,
so keys had to be marked early. Raising the sieve's leak to cut that misses floods, as [detector.md](replaced/detector.md) found.
The queue that makes the merge lazy also solves this: it holds the recent entries, so a newly marked key's past is found
by one search. The leak went from 1/32 to 1/3, and the property tests pass with a purely random sampler.

## Wrong guesses

- We blamed hyperthreads for everything being three times slower than in a single process. A loop of integer
  instructions ran at full speed on all 32 cores. It was memory.
- The profile put 72% of `Totals::merge` on a load from the stack. It was waiting behind stores to the queue that had
  missed the cache. Sequential writes and reads needed software prefetching too.
- Replicas' batches were staggered at random, and yet ran in step. The first read of a key empties the queue, the
  benchmark reads at every replica, and the next batch was counted from there. Batches now keep their phase.
- We suspected the spool's page faults for stalls of 100 ms, and spooled only overdue updates (5dd5938). Runs with no
  spool stalled too, and two fault tests showed updates being lost, so that was undone.
- Pinning replicas to cores made things worse (apply p99 558 ms against 34, with 250 subscribers). `SCHED_BATCH` changed
  little. Batches of 2 or 3 million entries were no better than 1 million. These runs shared the machine with other work.

## What is left

Adding from the queue still takes 3 to 4 ns an entry, because 8 MB of residuals do not fit a core's 2 MB cache. Splitting
the queue by key range should about halve that, and was not built then. It later lost: see
[cold-caches.md](cold-caches.md).
