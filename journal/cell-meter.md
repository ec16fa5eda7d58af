# A meter of cells

## The problem

The meter of 0.4.0 sampled entries, sieved them, and recalled the past of a key once it had a track. All that was to avoid a cache miss, and it cost
22 ns an entry, or 53 to 63 as a carpet began, where a bare prefetched add took 2 to 3. It also spread each tick evenly over its span, so 0.9 times
the limit was flagged in 3% of its moves. With dated ticks, a rate can be a plain sum of whole bins.

## The options

| Option | Verdict |
| --- | --- |
| One cell for each key in an array, whose lanes are a ring of windows | An earlier trial took 4.6 ns. But with two counters the ring holds 35 ms, and a signal may be 650 ms late. It takes 64 bytes for every key, used or not. |
| That, and a long track for each warm key | Not built. A flood that is thin at every lateness never turns warm. That load is now a test. |
| Sums of 16 bits, for twice the windows | Not built. Through 1,000 ingresses a record is 9 units, and a flood of 3,000 times the limit does not fit. |
| Bins in the cell, with a countdown to the next look | Not built. A record would touch 1.33 cells and not 1.71, but neighbouring cells would have to share the countdown. |
| **A cell for each key and page of seven windows, made as traffic comes** | Built. An index gives a key's latest cell, and each cell names the one before. A late record walks that chain. Nothing is swept, and memory follows use. |

Windows are rounded up to whole bins. Rounding down would need 1.8 times the limit for a window of 9 ms. A window of 1 ms is thus the mean of a bin, which is
finer than the tick of 10 ms over which 0.4.0 spread it.

## What each change gained

These are from `meter_benchmark`, in ns a record with the alerts' work included, beside a bare add in the same run. The machine had a load of 45 to 150 on 32 cores, and a
bare add took two to three times as long as on a quiet one. So only the ratios say much, and each is of one run.

| Step | `kestrel` | `big-carpet`, as it goes on | as it begins |
| --- | --- | --- | --- |
| The first version, whose memory grew as it was needed | 1.4 cores for 0.6 s, and 164 ms behind | | |
| Memory taken at the start, and old pages given up before fresh memory is touched | 43 against 9 | 22 against 4.6 | 27 against 4.8 |
| Unpacking in vectors, and one loop that fetches, places and adds | 45 against 11 | 35 against 7.5 | 41 against 8.5 |
| Fetching a listed subject before it is looked at | 27 against 7.4 | 19 against 5.1 | 25 against 5.5 |
| In a crowd, keys that are over their limits rest in four rounds of five | | 17 against 6.8 | 25 against 7.3 |

**The aim was twice a bare add, and it is missed:** the meter takes 3.6 times as long at Kestrel, 2.5 in a big carpet, and 3.4 to 4.5 as one begins. A record costs a miss in the index and 1.71 cells,
where the bare add has one miss. Noting the ingresses of up to 128 warm keys sends each of their records down the slow path. We kept that, since an alert should name its ingresses at once.

Wrong guesses:

- We took a page fault for cheap. In a virtual machine, fresh memory cost about 4 ms a MiB, on the real-time thread.
- We expected the fused loop to halve the time. Its gain was lost in the noise.
- We meant to delete resting. Without it the meter fell 72 ms behind a big carpet, on that loaded machine.
- We expected far fewer lines. The folder has about as many as before. The sieve, ring, timeline and tracks went, but late signals, bounded memory, three widths of vector and the judging took their place.

## What failed on the way

| Finding | Cause | Fix |
| --- | --- | --- |
| Seeds 12, 50, 220, 230, 348, 411, 425, 453 and 515 flagged 0.9 times the limit. | A signal repeated heads that had been dated in an earlier era. | Heads count only from the first tick that the meter hears of a run in its era. |
| Seeds 46 and 988 each missed a flood soon after a recovery. | In the first, an ingress dated nothing for 29 ms, as after a step of its clock. The second was not traced, since it passed after other changes. | None here. Seeds 70,000,001 to 70,004,000 then broke neither P8 nor P9. |
| A tenth of a big carpet was never flagged. | All of it enters by the same 50 ingresses, whose signals need 66 frames. | A signal may have 128. |
| A signal's later frames gave way after 10 ms, and most of a carpet is in those. | | All have 60 ms. |

## The sure rate

Late signals that are whole leave the sure rate as it is, since their cells are still there. After a gap that the repeated heads do not bridge, a flood of any size may have passed, so no rate is
given. We weighed a rate that grows with the gap, but it is infinite from 30 ms on. A tick whose first frame is lost is lost. The simulator again holds every miss against the stated rate.
