# Sparse rollups wait for memory

Applying rollups was the largest function in `quiet-400`, and it was scalar, so vectors looked like the cure. But a rollup there has 77,000 of
2 million keys, and nearly each lies in a cache line of its own. `rollups_benchmark` shows the cost with 24 replicas that take turns, so that their totals are cold. It
includes copying the pages. These are two runs of each, in processor time, on a machine that was very busy:

| version | ns a key | µs a rollup |
| --- | --- | --- |
| Before | 45, 51 | 3,400, 3,900 |
| Folding 8 rollups in one pass | 36, 40 | 2,800, 3,100 |
| Folding 16 in one pass | 25, 33 | 1,900, 2,500 |
| **Prefetching a page's keys first** | **9.3, 10.2** | **720, 780** |
| Both | 8.3, 9.0 | 640, 690 |

We had expected the processor to overlap the misses by itself, since no key depends on a total, and so tried batching first. It does not. Prefetching reads each page
twice and gains nearly five times. Batching adds a tenth to that, for more memory and slower local reads, and was taken out again. Vectors were not tried.
When a rollup is adopted has not changed, so totals are as young as before.

The pool of pages went from 10 to 12 bytes a key, which is 24 MB where `kestrel` had been seen to need 22. The page faults were not counted again. A few small vectors are still allocated for each rollup.

## Reading each page once

Half of the folding's time was still the wait for a total. These are three runs of each, side by side on a busy machine:

| version | ns a key |
| --- | --- |
| Prefetching a page's keys first | 9.7, 11.8, 12.4 |
| That, with plain loads in place of prefetches | 18.9, 20.1, 21.9 |
| Reading 256 records, and applying them in a short loop with no prefetch | 20.9, 22.1, 28.6 |
| Prefetching as each is read, and applying it 32 records later | 13.1, 13.4, 13.5 |
| The same, 64 later | 10.2, 10.4, 10.9 |
| **The same, 256 later** | **8.2, 8.9, 9.6** |

With the replicas of `quiet-400` dealt between the first and the last, folding took 21.6 and 19.4 µs a tick. The whole tick took 182 and 188, so that run shows no gain beyond the function's own.
What is left is the wait for 1,900 cache lines a tick. Only folding fewer keys would save much more.
