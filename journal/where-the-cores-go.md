# Where the cores and the slow reads of `kestrel` are

This goes on from [slow-reads](slow-reads.md) and [fixed-cost-of-a-tick](fixed-cost-of-a-tick.md).

## The problem

On 32 virtual cores of family 25, `kestrel` [took 3.2 times the skeleton's cores](runs/figures-0.8.0.md), against a target of two, and just missed its targets for reads. **Both misses remain.** This entry says where the time goes, and describes three drafts that are no part of the release.

## Where the cores go

These are µs for each replica's tick, so 25 are one core. Each column is one profile of about 6 s on a shared machine of family 26, with the steady path of 0.8.0.
Other work took 11 cores during the first, and filled the machine. The second had 180 replicas of equal load on 16 cores, 7 of them idle. It has as many reads and syncs in all, so they weigh more there. The skeleton took 151, of which 86 were the kernel's.

| thread | 400 replicas: user, kernel | 180 replicas | the largest parts in the first |
| --- | --- | --- | --- |
| A replica's fast thread | 129, 113 | 121, 80 | Switching threads 43, the benchmark's own functions 14, the kernel's copies 9, the sort 6. No other function has over 7. |
| Its first thread | 28, 21 | 35, 12 | Switching and preemption 17, decrypting pages 8, folding 7 |
| Its reader | 16, 25 | 33, 28 | Switching and preemption 17 |
| Switches' senders | 2, 37 | 2, 36 | Sends, nearly all of it |
| Their pipelines | 5, 15 | 6, 20 | Waking and switching 6 |
| Meters | 22, 6 | 21, 7 | Adding to cells 13 |
| Witnesses' first threads | 19, 10 | 21, 12 | Digests 4, decrypting 3 |
| Their sums | 18, 8 | 23, 15 | Decoding and adding 11 |
| Their disks, and the replicas' marks | 4, 10 | 6, 15 | Switching 4 |
| **All** | **242, 244** | **246, 225** | |

Half is the kernel's. Of the rest, no function has 3% of the whole, so we found no single change that would reach twice the skeleton.

## Why reads are slow

A trial build (a3130b3b) noted each part of a read that took over 4 ms. These are the counts in three runs of 15 s on the slower machine, each with about 128,000 reads and a switch's death. They took 24.2 to 25.2 cores, and were 0.985 to 0.997 fresh.

| the read waited for | over 4 ms | over 8 ms |
| --- | --- | --- |
| Its own start | 1,518, 5,311, 4,152 | 636, 2,898, 1,886 |
| The lock, before asking | 536, 1,060, 912 | 291, 611, 478 |
| The witness | 6,230, 12,045, 12,564 | 386, 1,248, 952 |
| A core, once the reply was there | 1,494, 4,468, 4,145 | 553, 2,089, 1,655 |
| The lock again, and taking the reply in | 1,298, 2,560, 2,529 | 510, 1,261, 1,081 |

So the ordinary tail is the witness's, and the long one is a want of cores. The long waits came in spells of 0.1 to 0.3 s: at the first traffic, when the first large rollup was overdue, at the switch's death, and at times
when syncs were slow and replicas doubted their switches. We do not know whether those doubts are a cause or only a sign. In these three runs a witness's proof was too old only at the switch's death.

## Three drafts

Their commits run from e92bfc8a to 3ac8c513, and the present tense below is theirs.

**An overdue rollup no longer keeps the fast thread awake.** When no page has come for 450 ms, the first thread polls the witnesses keenly. The fast thread then woke for every list, digest and timer too, 2.4 more times a tick in a cluster of 32.
That was in real time, at all replicas at once, and just when a witness was short of processor time. It now does so only while pages are being fetched or a whole rollup is needed.
In the six traced runs, which were alternate, 50 replicas had 558, 517 and 9 such turns 0.3 s into the traffic. With the change they had at most two. The first of those spells cost 200 reads. The runs with the change also had the shorter naps below, so their other figures show nothing about it.

**Queries pass a long feed.** A witness added up to 512 KiB of updates before it answered. It now answers first if over 64 KiB wait and its totals are under three fifths of the freshness bound old. It never does so in two turns running.

**The benchmark reads 64 KiB of its tape at a time,** in place of one tick. That read took about 8 µs a tick. The saving is the benchmark's, and no user's.

Together they showed no gain. These are alternate runs of 20 s on the slower machine, with the switch's death. Its host was busy, and the meters, which no draft changes, varied with the rest. None had a wrong answer or missed a flood.

| | without the drafts | with them |
| --- | --- | --- |
| Fresh share | 0.987, 0.887, 0.980 | 0.940, 0.988, 0.921 |
| Read p99, ms | 35, 211, 51 | 139, 39, 156 |
| Flag p99, ms | 25.5, 36.3, 23.7 | 26.1, 21.9, 26.4 |
| The cluster's cores | 24.8, 28.8, 26.5 | 27.6, 26.1, 28.4 |
| The meters' cores | 2.30, 2.58, 2.43 | 2.54, 2.42, 2.64 |
| Seconds that the cores waited for the host | 17, 32, 6 | 25, 3, 8 |

With all three, 1,387 of the simulator's 1,388 tests passed. In the other, seed 988 broke P8: a replica had not flagged a flood after 50 ms. That is not traced. None of the drafts touches the fast lane's code, but the first changes when its thread wakes, and so the seeds' dice. So they were left out.

## What failed, and wrong guesses

- **That a rollup's head, which wakes all replicas at once, makes the slow reads.** The 50 ms around the heads are a twentieth of the time, and had 3% to 9% of the long waits.
- **Naps of 55 ms for the first thread, each replica at its own phase,** in place of 110 ms. The cluster took 25.3, 26.2 and 24.8 cores against 24.2, 25.2 and 25.2, and its reads were no fresher.
- **Putting the tick's 147 functions side by side** with a linker script. They lay on 206 pages, and then on 117. With 45 replicas for each build in one run, the fast thread took 213 and 208 µs, each to within 2. With the C++ runtime linked statically too it took 208,
  and at a fixed address 200. One part in a hundred of the cluster is not worth a list of mangled names, and a fixed address weakens the program.
- **That real time makes a wake-up dear.** In 240 processes that only woke and spun, one took 21 to 22 µs with `nanosleep`, and 25 to 27 with `ppoll`, in real time or not. Pinning gave 24 to 25, and `epoll` 22 to 23.
- **Tracing into one file.** All six runs collapsed, to 0.12 fresh or less on 30 cores, and a witness's turns took up to 2 s. It probably waited for the file's lock behind a starved reader, since no run collapsed with a file for each thread.
  But replicas that got no acknowledgments took 0.057 core each, against 0.039, and woke 4.5 to 5.3 times a tick. The trace's own share of that is unknown. If it is small, overload is still dearer than health.
