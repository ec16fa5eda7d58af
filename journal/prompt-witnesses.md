# Witnesses run in real time, and their threads share one ring

## The problem

Once [witnesses served the sums](one-history.md), `kestrel` was all saved on a fast machine, but only 0.62 to 0.91 of its reads were fresh. No thread was busy for more than half of the time.

A trace of the scheduler showed the cause. In 10 s, each thread for sums ran for 4.3 to 4.7 s, and **was runnable without a core for 5.1 to 5.3 s.** Real-time ticks preempted the witnesses 11,000 times a second.
That thread then went up to 180 ms without catching up, and past 8 MiB of backlog it dropped every query.

The first suspects were wrong. Three writers of 180 MB/s synced new blocks with a p99 of 2.0 ms, recycled ones in 1.2 ms, and in 2.3 ms beside a checkpoint. At four times that rate it was 2.6 to 5.1 ms.

## What each change gained

These are single runs of `kestrel` for 8 to 10 s on the fast machine. Tests of other work sometimes ran beside them, and the second, fifth and sixth were traced.

| | fresh | read p99, ms | apply p99, ms | flag p99, ms | witnesses, cores |
| --- | --- | --- | --- | --- | --- |
| Nice value -17 | 0.73 | 112 | 37 | 19.3 | 2.6 |
| The same | 0.62 | 127 | 39 | 18.9 | 2.7 |
| **Real time, level with ticks** | 0.9996 | 5.4 | 10 | 20.9 | 3.2 |
| Real time, level with switches | 0.9997 | 4.7 | 16 | 20.0 | 2.9 |
| Level with ticks, with one ring and turns of 1.25 ms | 0.9995 | 6.7 | 32 | 20.4 | 2.6 |
| The same, while other tests filled the machine | 0.77 | 423 | 2,932 | 26.1 | 2.2 |

The lower priority was kept, so that no switch or meter waits for a witness. A tick still can, when no core is free.

The smaller changes were timed only together. Each has its own count or place in a profile, for one witness:

| change | before | after |
| --- | --- | --- |
| The first thread rests between turns under a heavy stream. | 5,800 turns a second | 750 |
| The log, the sums and images borrow frames from the ring. | 85 millicores in copying and finding them | About 30 |
| Plain loads in place of prefetches before a bucket is emptied. | 113 millicores | 51 |
| A saved vector keeps its latest lives in an array. | 28 millicores | 9 |
| Resting begins at 20,000 updates a second, and not at 50 MB. | 0.90 core in `quiet-400`, traced | 0.59 |

The ring is made of parts with shared owners. If a borrower still holds a part after a whole lap, the ring goes on in a copy, so no stall can make a frame change under its reader, and the protocol knows nothing of loans.
Receiving straight into the ring was not tried, since it would then hold duplicates and other kinds of frame too. The one copy that remains takes 12 millicores.

## The stall that real time brought

In the fifth run, all three logs stood still for 50 ms, for just as long as one witness coded an image without sleeping. The kernel's workers for a block device are bound to their cores, so one of them
probably starved. That worker was not in the trace. A thread in real time now sleeps for 50 µs after each millisecond or two of work.

That stall fed itself. The next write was too long for the log's buffer, and touching fresh memory for it took 28 ms, during which the thread for sums was blocked too. A long write now goes in pieces through one buffer.
The first thread also no longer copies or checksums an image.

## On a slower machine

One alternate run each, where the skeleton takes 7.6 cores, before the digest and the leaner tick. The host took 20 s of processor time from the first run.

| | `kestrel`, 36 s | `kestrel`, 10 s | `double-kestrel`, 5 s |
| --- | --- | --- | --- |
| Fresh, with real time alone | 0.05 | 0.48 | 0.15 |
| With all but the last change | 0.81 | 0.73 | 0.05 |
| Witnesses' cores, with real time alone | 3.6 | 4.1 | 3.7 |
| With all but the last change | 3.4 | 3.3 | 2.8 |
| Flag p99 in ms, with real time alone | 498 | 27 | 33 |
| With all but the last change | 25 | 39 | 36 |

The machine was full. Publishers halved their ticks thousands of times, though in the later runs no socket or switch dropped anything, and holding counts back filled it further.
`double-kestrel` there, and `quad-kestrel` on the fast machine, held counts back from their first tick and never recovered. The latter saved 55 of its 160 million entries a second, with no witness's thread above 0.4 core.

## What it costs

- Above 20,000 updates a second, a read waits up to 1.25 ms longer.
- On a full machine, flags were later than the 19 to 20 ms that they took while witnesses had only a nice value.
- The benchmark now times an update's application on the thread for sums, which is later than its handing over.

## What remains

With the digest a witness took 1.1 cores on a busy fast machine, against an aim of 0.6. Digests took 0.13, waking and being woken 0.2, decoding and merging 0.16, and the log's thread 0.16.
A witness still has 900 MiB, of which 515 are the ring.
