# A cheaper tick in the same wire format

This goes on from [dated-tick.md](dated-tick.md) and [cold-caches.md](cold-caches.md).

## The problem

Collecting, sorting, choosing and coding took about 100 µs of the 366 that a replica of `kestrel` spends on a tick of 1,000 entries. A throwaway model did the same in about 25.
The model has no intervals, no counts over 26 bits and no observers, and needs AVX-512.

I expected cold memory to be most of it. The first profile gave the largest part, 24 µs, to choosing, and most of that to the mispredicted branches of `std::nth_element`. After my first
rewrite, the three hottest instructions were each a wide load of something that had just been stored in pieces.

## What each change gained

These are µs in a replica's tick, by function, from one profile of each step. The scenario had 100 replicas with 1,000 entries each, on 16 cores of a machine whose other cores were busy.
Code that did not change varied by up to 40% between those runs. In the run of the old code, a quarter of the entries were held back and never coded, which flatters it.

| change | before | after |
| --- | --- | --- |
| An add is a word of 8 bytes, with its key, counts and run. It was an entry of 24, a word of order, and 8 bytes of indexes. The sort takes three passes with small tables, and its second array is the memory of the sums. | 17.0 | 11.9 |
| One pass keeps only the entries above a cut carried over from the last tick, and a quickselect with no branches orders them. | 24.0 | 13.6 |
| In place of that quickselect, the dividing weight is found by counting, 16 weights at a time, and then each item moves once. | 9.8 | about 4.5 |
| A key with one add makes its record directly, and is not split by bins. Its add was found by a binary search. | 11.0 | 7.5 |
| The sum notes that add's run, so there is no search. The sum itself rose by up to 0.7. | 5.7 | 2.4 |
| `Adder::add` writes the fields into the queue. It had built the entry on the stack, and stalled on reading it back. | 9.2 | 6.2 |
| The tick asks for its objects together, at its start. This row is the functions in which those misses fell, with the asking. | 6.6 | 4.3, and 5.3 in a later run |
| The benchmark's hook has a pointer of its own to the record, so that two misses overlap. | 7.3 | 4.2 |
| Collecting an adder allocated a `std::function`, and repeating a head copied its slices. Both calls are gone. | 3.2 | |

The coder now counts widths once and plans once for each block, and shortens a block by taking entries out of the counts. It had planned again for each length that it tried. Records of up to 56 bits are written
at once. Alone and warm, it took 9.5 ns an entry at best, then 7.0, and 5.8 once records and bitmap had a loop each. The worst runs were 16.6, 12.7 and 10.8. Blocks are 0.1% larger.

The two benchmarks ran alternately on `kestrel`, before that last change of the coder:

| | before | after |
| --- | --- | --- |
| `meter_benchmark`: µs to make a signal | 36.5, 32.0, 32.1 | 19.6, 19.7, 18.2 |
| Its frames and bytes | 1.22 and 1,791 | 1.22 and 1,791 |
| `merge_benchmark`: ns an entry to gather and code, with a new buffer for each block | 18.4, 17.9, 18.1 | 20.2, 17.0, 16.8 |

Whole runs could not show the gain on the shared machine. With 64 replicas, one took 0.039, 0.061 and 0.038 cores before, and 0.036, 0.046 and 0.043 after, and four of the six runs held counts back.

## The carried cut decides nothing

A cut that is simply reused is too high after a spray, so frames would leave half empty and the meters would report a weakness. So it is only a sieve. The same pass counts how many entries must go, and
if the sieve kept fewer, a second pass follows. The choice is therefore always the heaviest entries, and the stated cut is the largest that was left out. `choice_test.cpp` compares both with a full sort, and it fails
if the carried cut is stated or the second pass is skipped.

## The wide path

A word has 27 bits of key, 8 of run, 19 of bytes and 10 of packets. An add that does not fit lies in a side array, and its word holds its position. It is sorted with the others, so there is one sort
and no second copy of the logic. Sums are always 64 bits wide. A word keeps its run, and the run its interval, because bins are known only when the tick ends.

## What failed, and what is left

- The quickselect with no branches gained nothing on records (5.8 µs, then 6.1). Each swap read an item whole that the last had written field by field.
- Dealing a block's entries to their groups in one pass cost 2.3 µs, since each entry waited for the last one's counter. A scan for each group is no faster, and is simpler.
- Updates are not coded straight from the words. Observers are given each update's entries, so the sums are written out as entries anyway, and the coder reads those. The publisher still copies them, for 3 µs,
  because it may have to keep them. Lending them would change four layers.
- There is no single arena. A steady tick's arrays are kept and only grow, and its small objects are fetched together.
- The coder and the sort are plain code that is compiled for three instruction sets. I estimate that intrinsics would save 3 to 7 µs, and they would need a plain twin.

The functions of this path took 108 µs in the first profile and 69 in the last, with the benchmark's feeding (14, then 10), and without the C library's copies and allocations. That is still over twice the model's.
