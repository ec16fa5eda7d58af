# Fitting 400 subscribers on one machine

## The problem

`box-400` took 24.4 of 32 cores at 2efa87b and flagged in 41 ms, against a goal of 25. On a slower machine it collapsed.
A subscriber spent about 1,040 ns in user code for each update of 64 entries, and no function had more than a sixth of it.

The machine here was a virtual AMD EPYC (family 26) with no performance counters. Two of its cores took about 300 ns to
pass a cache line, and it streamed 295 GB/s. So a miss is dear and bandwidth is cheap. The hottest instructions were single
loads: a publisher's stream, the next slot of a ring, a track's header.

## Comparing two builds through the noise

The same binary used from 20 to 26 cores as the host's other tenants came and went, which hid every gain under 10%.
So we dealt the replicas of one run among up to nine builds, and read each process's CPU time from the kernel. Both sides
then share every disturbance, and a difference of about 1% shows. Figures marked † were taken that way. The rest are single
runs, and are good to about 5%.

## What was tried

| change | result | kept |
| --- | --- | --- |
| Decode sixteen entries at a time, straight into the queue; search with no gather; [a faster GMAC](signatures.md); look 256 entries ahead while adding, not 96 | 24.4 to 23.2 cores. Fetching a stream, which the slower signature had hidden, rose from 19 to 77 ns an update | yes |
| Ask for a whole train's streams before reading its first frame; drop old bodies 1/64 of the ring at once | 23.2 to 21.7 | yes |
| List marked and sampled entries apart; no branches in the sieve or in the weights | No change that we could see | yes |
| A socket for each sending thread | Switch 3.65 to 3.5 cores | yes |
| Yield between the slices of a merge | Apply p99 5.1 to 4.7 ms, and 5.1 to 4.4 in a second pair. A short sleep gave 4.8 | yes |
| Higher inlining limits | 3% less † | yes |
| `-O2` | 18% more † | no |
| Profile-guided build | 6% less †, and needs a training run in every build | no |
| No address randomisation in the program | 4% less †, probably since processes then share branch history. It would help only a benchmark | no |
| Huge pages for the heap; `-march=x86-64-v3` | Nothing † | no |
| Batches of 2 and 4 million entries | 2% and 3.5% less † on `dense-100`, for 10 and 30 MiB and longer first reads | no |
| Streaming the residuals in before a batch; prefetching in a loop of its own | 1% and 10% more † | no |
| Receiving one train at a time into one warm buffer | 22.3 cores against 21.1 and 22.0 | no |
| More padding for fewer trains | 14% more bytes, and hardly fewer trains | no |
| Pinning replicas to cores | 9% less CPU, but apply p99 6.1 ms against 5.1 | no |
| Real-time priority for every replica | Flag p99 19.6 ms, the best seen, but acknowledgments took 12 ms against 7. A library must not do that to its host | no |
| A batch of 2 ms in the switch | Apply p99 no better than with 2.5, and 4.3 switch cores against a limit of 4 | no; 2.5 ms |

## Without AVX-512

With the vector code turned off, decoding and searching took more than all the rest: a `dense-100` subscriber needed 50%
more CPU †. An AVX2 version brings it to 7% more †. We hoped that this was why an older AMD machine had missed every
flood, and it was not: there everything takes over twice as long, the kernel too, and adding from the queue goes from 5.5 to
9 ns an entry as the subscribers double.
The filter shrank from three tables to two for its sake, which cost the AVX-512 version under 1%.

## Bins by key range

[lazy-merge.md](lazy-merge.md) expected that splitting the queue by key range would halve the cost of adding. It also promised
no long batches, and a first read in microseconds. We built it (aeff846): 61 bins of 32,768 keys, each added when it has
17,000 entries.

| a subscriber's cores | one queue | bins |
| --- | --- | --- |
| `box-400` † | 0.0450 | 0.0515 |
| `dense-100` with no skew † | 0.104 | 0.144 |
| The same, loading a bin's residuals and not prefetching them † | 0.0996 | 0.118 |
| On an EPYC of family 25: `dense-100` with 30 subscribers | 0.207 | 0.252 |
| With 60 | 0.244 | 0.259 |
| `box-400` with 120 | 0.107 | 0.112 |

Sorting cost 2 ns an entry, more than adding from one queue does. And adding from a bin was slower too, because the processor
seems to drop prefetches that come 2,000 in a row. We first suspected that loads were barred from passing stores, and a loop
in the cache showed that they were not. The bins had the better tail in one of the three pairs on the older processor (flag
p99 41 ms against 130, and 174 against 47 in another), so they may pay where memory is the limit. They lost, and were reverted.

## Rejected on paper

- **Sending each train once by reference** (`splice`), to save the switch's copy for each port. The profile put the copy
  at a fifth of a send. Waking the receiver was two fifths, and this would have added a system call.
- **Locking ticks to the switch's batch,** so that none waits for it. The clock samples are 0.6 ms off, and ticks are up to
  1.4 ms late at the p99. Each tick that misses waits a whole batch, so the p99 would stay where it is.
- **Serving ports at staggered times,** to flatten the burst after each batch. It should save about 1 ms. But each group
  of ports would need the frames in another order, and gaps in the sequence would stop meaning loss. We
  [built it later](slowest-flags.md#staggered-ports), and it lost.

## Wrong guesses

- We took the flat profile for too many instructions. A round of removing branches and stalls changed the total by 1%.
- We then took it for memory bandwidth, and estimated 110 GB/s. The machine had nearly three times that.
- We expected a subscriber to be much cheaper on an idle machine. With 32 subscribers it took as much as with 400, and
  its signatures twice as long. A virtual core that has slept seems to wake with everything cold.

## What is left

About 21.5 cores, of which a sixth is the switch and a fifth the subscribers' time in the kernel. The slowest flags were
replicas that waited 5 to 15 ms in one core's queue while other cores idled. Neither 5 nor 14 sending threads, nor a shorter time
slice, nor sleeping in place of yielding did better, and checkpoints were not behind it. [slowest-flags.md](slowest-flags.md) has the
cause. When the host slowed everything by a quarter, the machine was overloaded.
