# Fewer cold bytes in a tick

This goes on from [lean-tick.md](lean-tick.md).

## The problem

In a profile of `kestrel` whose tick took 279 µs, feeding, collecting, sorting, choosing and coding took about 57, and rates and alerts about 12. An entry passed through about 100 bytes of cold memory on its way to 3 or 4 on the wire.
Two topics made 3.65 updates of a tick, each of which costs every switch and witness.

## How it was measured

`tick_benchmark` runs a tick from its adds to its coded updates, with cold caches. Whole runs on the shared machine varied by more than the gain, and two of `kestrel` beside other tests were only 0.77 fresh. So 140 replicas of equal load were
dealt between the two builds in one run of 12 s, on 16 cores of a busy machine. **A tick took 392 µs before and 352 after.** The table is from that run's profile, by function. That build still mapped its tape, which gained about 1 µs.

## What each change gained

| change | µs before | after |
| --- | --- | --- |
| The coder has an AVX-512 twin, which writes the same bytes. It packs eight records with two byte permutations. | 12.5 | 8.4 |
| The publisher borrows the tick's sums. It had copied them, and then checked their order. | 4.9 | 0.2 |
| An add waits in its queue as 8 bytes, where it took 24, and the feeder keeps its checksum in registers. This row is adding and collecting. | 10.4 | 9.5, with the mapped tape's misses |
| Runs of 32 keys with one add each become sums in vectors, and the same pass gives the tick's total. | 4.5 | 2.0 |
| Weighing and counting for the signal are loops of their own, which the compiler makes into vectors. | 3.1 | 2.4 |
| Alerts lie behind a B-tree of pointers, with what a list needs first, and are fetched together. The flood board is one array. This row includes the walks of the trees. | 10.3 | 3.7 |
| The adders' counts fill frames across topics while no replica takes updates. A tick of `kestrel` has 3.25 updates, and one of `quad-kestrel` 10.8 in place of 14.2. | | |

The rows explain half of the gain. The rest is spread over the kernel and over what handles each update, and we did not trace it. Calls of `publish` still go by topic, since their acknowledgments name it.

The two builds of `tick_benchmark` ran alternately:

| µs a tick | before | after |
| --- | --- | --- |
| `kestrel` | 29.3, 32.2, 37.5 | 21.1, 21.3, 25.9 |
| Its adding and collecting | 6.0, 6.2, 7.3 | 4.8, 4.9, 5.6 |
| Its coding, with the copy | 9.9, 11.0, 12.9 | 4.4, 4.5, 5.5 |
| `quad-kestrel` | 90.3, 90.7, 122.3 | 52.9, 55.1, 72.1 |

## What failed, and wrong guesses

- **Mapping the benchmark's tape,** 256 KiB at a time, in place of a `pread` at each tick. The read's 8.8 µs became 5.1 of `madvise` and about 2.5 (est.) of misses, and each unmapping interrupted other cores. It was taken out.
- **A branch in `Adder::add` for counts that do not fit 8 bytes,** as in all the figures above. An add took 1.6 to 2.0 ns if all fitted, but 5.5 to 5.9 if half did, against 1.8 to 2.9 in the queue of 24 bytes.
  Each add now writes its counts to the next place of a second ring, and only a wide one moves on. That takes 2.0 to 3.4 ns in any mix.
- **That a reply's byte for each publisher makes reads dear.** Parsing replies takes 0.2 to 0.4 µs a tick. Over half of the reading thread's time is the kernel's, for two wake-ups and a datagram, and the rest has no function over 3 µs.
- **That the monitor matters.** Its thread took 1 to 4 µs a tick.
- Highway was not tried. The coder needs instructions of one processor family only, and the plain coder must stay for wide counts anyway.

## What is left

The sort takes 4 to 6 µs, and is now the largest function of the path. In a cluster of 16 with 0.49 reads a tick, a replica waited 2.45 times a tick: 1.30 on the real-time thread, 0.91 on the reading thread, 0.16 on the first thread,
and 0.09 for the monitor and the marks together. The real-time thread allocated about six times a tick, four of them for rates and alerts, before two of those vectors reserved their room. A read allocates about twelve times.
