# Reads were late on a slower machine

## The problem

On a slower machine, `kestrel` saved everything on 24.5 of 32 cores. But only 0.95 to 0.965 of its reads were fresh, against a target of 0.999, and the read p99 was 107 to 189 ms.
Each replica reads every 47 ms, and skips a read that cannot start within 20 ms. Most of the misses were skips, and they came in bursts.

## How we found the causes

That machine is an EPYC of family 25 (Zen 3), with no AVX-512. A loop in the cache takes twice as long there once all cores are busy, so they are probably threads of shared cores, and the last quarter of them is worth little.

- **Its busy cores, five times a second,** rose from 24 to 31 or 32 for about a second, after 1.5 s of traffic and again after 9 s. The bursts lay there. In a profile on a faster machine, such rises were the first threads, all folding at once.
- **A trace of the scheduler,** with 260 replicas on 16 shared cores, showed readers asleep for 76 s in all until their own first thread woke them, 989 times for over 20 ms. That thread was preempted once in each 0.1 ms of running, and held the lock meanwhile.
- **A count of page faults** gave 480 at each replica in the first second of traffic. Nearly all were in the queue of pages and the allocator.
- **A later trace** showed 1.6% of readers waiting over 4 ms for a witness. One read in 21 follows a local read, and each of those asked for a new proof.

## What each change gained

These are runs on the slower machine, with no fault. Each row adds to the one above. The start is the worst part, so shorter runs look worse.

| change | seconds | fresh | read p99, ms | cores |
| --- | --- | --- | --- | --- |
| None | 16 | 0.799, 0.974, 0.942 | 1,836, 51, 265 | 27.0, 24.2, 24.6 |
| Folding takes up to 4.8 s, where it took 1.2 s or less. It hurries only as the pool fills. | 16 | 0.236, 0.983, 0.987 | 7,095, 30, 27 | 30.5, 24.2, 24.4 |
| A reader gets the lock between trains, an answer that aged after it came is asked for again, and a late reader's reply is taken in for it. | 10 | 0.067, 0.332, 0.985 | 5,686, 2,870, 40 | 29.7, 29.5, 25.0 |
| The queue of pages and 2 MiB of heap are touched at the start. A replica takes 6 MiB more. | 10 | 0.072, 0.808, 0.925 | 5,344, 230, 188 | 29.4, 28.0, 25.8 |
| [A wider cipher](wide-gcm.md), AVX2 in the witness's merge, and the benchmark's first look at a node before the start | 10 | 0.984, 0.987, 0.990 | 58, 32, 29 | 24.5, 23.3, 24.2 |
| **The first thread asks for a time slice of 30 ms.** | 10 | 0.9983, 0.9988, 0.9968 | 16, 13, 25 | 22.9, 22.5, 23.1 |
| A read after a local one needs no new proof. These runs had the switch's death. | 40 | 0.9978, 0.9983, 0.9983 | 16, 11, 12 | 24.3, 23.3, 23.4 |

The third and fourth rows ran alternately while the host was busy: their cores waited 5 to 102 s for it, against 0.3 s in most runs. So they show nothing about the touching, and only that stale and refused reads fell from about 960 in 16 s to 76 in 10 s.
The first run on a fresh machine was the worst of each batch, with more time in the kernel. In the first two rows it collapsed, and in the fifth and the last it did not.

The long slice is the largest gain. A rollup's head wakes all 400 first threads within a tick, and the kernel runs the earliest deadline first. With equal slices a reader queued behind them, and now it passes them. Linux has honoured the request since 6.12.

## What failed, and wrong guesses

- **That the lock was the cause.** It was one of four, and skips stayed until the slice changed.
- **Folding eight records at a time,** with both counters in one vector. A record with gaps took 3.1 to 3.6 ns in place of 4.0 to 4.5, but one without took 2.4 to 3.1 in place of 1.8. Steady rollups have no gaps, so it was not committed.
- **Having a witness hold a read for up to 20 ms when its proof has just grown too old.** In alternate runs of 36 s, stale reads were 368, 218 and 212 without it, and 241, 115 and 214 with it.
  Those at the switch's death were 171, 111 and 84, and then 125, 29 and 155, so they have another cause. It is commit 9e563420, on the branch `reads-lapse`.
- **Verifying a page only when it is folded** would save seven eighths of the cipher's work. It was not built, because a replica would then adopt a rollup that it might be unable to read.
- **Putting off each replica's adoption at random** would flatten the rush at the head, and make its totals older. It was not built either.

## What is left

- A switch's death makes 25 to 300 reads stale, and the first 0.1 s of traffic costs 55 to 160. Neither is traced. A minute at 0.999 allows 510.
- The read p99 is [10 to 12 ms](runs/figures-0.8.0.md) over a minute. The flag p99 was just over 20 ms in three of those six runs of 36 s.
- In one run of 16 s each, with that wait, `double-kestrel` saved all 80 million entries a second on 27.6 cores and was 0.91 fresh. `quad-kestrel` filled the machine, saved 83 of its 160 million, and missed two floods.
- An ack p99 is 21 or 30 ms and nothing between, since a replica takes its digests at its ticks.
- The fast thread's profile is flat. It takes 210 µs a tick on the faster machine, of which 81 are the kernel's, and no function has more than 7.
