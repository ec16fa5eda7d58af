# Which keys the detector follows

This is the first design, built on a residual for each key. [lazy-merge.md](../lazy-merge.md) says what replaced the
residual, and how recall then allowed the fast leak that is rejected below. `detect_speed` was removed at that point.

## The problem

A subscriber merges up to 40 million entries a second over 2 million keys, in a third of a core. A ring of time slots
for every key would take 4 GB, and a cache miss or three for each entry. Yet a flood may enter by 1,000 ingresses, so no
single entry looks large, and 1.15 times the limit for 30 ms must be caught even when its ticks come late.

The merge already keeps a small residual for each key, and can pass on just the entries that fill it. The question is
when a key that passes deserves exact slots. Until it gets them, its traffic is lost to the rate.

## The options

Counts are from `detect_speed`, on 2.5 s of each scenario. Depth and leak are those of the key's leaky bucket, as shares
of what the limit allows in a window. "Flag" is the slowest flag of a flood at twice the limit in `box-400`, with no
network delay. The data allows about 15.2 ms.

| Rule | Passed a second, `box-400` | `kestrel-sample` | Tracks there | Flag | Tests |
| --- | --- | --- | --- | --- | --- |
| Follow a key from its first pass | 843,000 | 9,841,000 | 14,261 | 15.43 ms | pass |
| **Depth 0.05, leak 1/32** | 478,000 | 3,593,000 | 281 | 15.65 ms | pass, 1,000 seeds |
| Depth 0.15, leak 1/32 | 463,000 | 3,408,000 | 239 | 16.65 ms | too slow to flag |
| Depth 0.05, leak 1/8 | 334,000 | 1,622,000 | 92 | 15.88 ms | misses floods in 805 of 1,000 seeds |
| Depth 0.05, leak 1/4 | 274,000 | 1,054,000 | 75 | 15.88 ms | misses floods in all 1,000 |

Depth costs time and saves almost nothing. The leak decides the work, since a marked key passes all its entries.

The two faster leaks passed every test at first, random lateness included, and would have halved the work. Working out
the bound showed what the tests lacked: a flood of which a trickle comes on time, just under the leak, and the rest 90 ms
late. The trickle is lost for good, and the rest is under the limit. The misses above come from that test. A leak of
1/32 is the largest power of two for which the worst loss stays near the 0.15 that the promise leaves.

I did not credit a key with the step that it must have gathered between two passes. It could win back at most the 0.45 ms
above, but nobody knows when that traffic passed, so rates would stop being lower bounds.

## The cost of an entry

Cores with cold caches, medians of five, on a machine with other work.

| Change | `box-400` | `kestrel-sample` |
| --- | --- | --- |
| A scalar loop over the 11 slots of a tick | 0.0163 | 0.107 |
| Two slots to a vector, weights worked out once for an update | 0.0160 | 0.100 |
| Look all of an update's keys up first, and prefetch | 0.0123 | 0.070 |
| Unroll the usual six pairs | 0.0128 | 0.064 |

I guessed that the arithmetic was the cost, and vectors bought almost nothing. The profile showed loads of a track's
first line and its slots: 281 tracks do not fit the first-level cache. I had aimed at 0.01 and 0.05, and missed both.
What is left is spread evenly over the lookup, the adds and the record of ingresses.

Difference arrays would make four adds of the six. I did not build them: the adds are no longer most of the cost, and a
sample of 6 GB would leave a rounding error behind in every later slot.

The rates for `top` first looked at every passed entry, which took `kestrel-sample` from 0.064 to 0.112. They now take a
random share of the updates, about 200,000 entries a second, for 0.080.

These figures flatter `box-400`. The benchmark empties one core's caches, but 400 processes also compete for the shared
cache and for memory. In one profile of the real scenario, on an overloaded machine where the run collapsed, the
detector's three busiest functions took 8.5% of all samples and the merge with its decoding 9.6%.

## Smaller choices

- A ring ends at its newest data and not at the present, so a site that gets everything 400 ms late still flags.
- Windows are added up only when the entries since the last time could have filled one: 11,000 times a second for 3.6
  million entries.
- The minimum number of sFlow samples uses the effective sample size, (Σx)² / Σx², of a key's recent entries. A plain
  count would let ordinary traffic vouch for one huge sample. A second variable of sample counts would be exact, but
  would double the sampled entries on the wire. The price is that samples in one tick count as one.
