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
