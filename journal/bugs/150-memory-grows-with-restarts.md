# 150. Memory grows with restarts

Status: open

## Found by

A reading of the project's records, by a model.

## How it showed

A witness grew from 68 to 83 MiB in a soak of 0.3.0. A soak of 96315e8 did not level off either. It ran for 1,835 s, with 8 replicas that took sums from two aggregators, 238 restarts and 522 pauses, on a machine with a load of 100 to 150.
These are the most MiB in each sixth of it, at nodes that were never killed after the first two minutes.

| | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| A witness's memory | 66 | 67 | 67 | 70 | 70 | 71 |
| An aggregator's memory | 97 | 101 | 102 | 107 | 107 | 111 |
| A replica's memory | 67 | 77 | 74 | 77 | 78 | 87 |
| A switch's memory | 26 | 28 | 28 | 28 | 29 | 28 |
| A witness's folder | 30 | 41 | 51 | 73 | 50 | 60 |

The record of its 69,962 saved publishes had no wrong answer, alert or ban. Some time bounds were missed, which cannot be judged under that load: 49 returns to normal, 4 ends of bans, and 38 flags on starved hosts.

    tests/history/run.py --seed 7107 --replicas 8 --aggregators 2 --rate 100 --spray 100000 --seconds 1800 --survivors-after 120 --no-deadlines

Two such soaks of 596a304 had 386 restarts and 807 pauses in the first, and about as many in the second. They passed with 99,921 and 100,836 saved publishes, and raised all 2,704 and 2,712 flags that were owed in time.
The witness stayed at 66 to 69 MiB. The aggregator went from 99 to 103 and from 101 to 105 MiB, and the replica from 79 to 95 and from 75 to 96.

## Cause

A third soak, of 1,400 s, ran under jemalloc's heap profiler. Between its third and its 22nd minute:

- The replica's live heap grew from 35.4 to 44.7 MiB. Of that, 5.7 MiB were the packet captures of past attacks, of which an actor keeps 256, and 1.9 MiB the hashes of recent samples, of which it keeps 200,000 in each of two sets. A further 0.3 MiB was a table of the detector, which was not looked into.
- The aggregator's live heap fell from 18.2 to 11.0 MiB.
- The witness's grew from 2.6 to 4.1 MiB, mostly in buffers for sending, and was level from the 13th minute.

So most of the growth is bounded stores that were still filling. Each past life also keeps 384 bytes, which is documented.

## Fix

None. In [an hour's soak of 0.6.0](../runs/figures-0.6.1.md#soak), the replica's and the aggregator's memory were level in the last third. That is too short to be sure, and a leaf's memory and the replica's folder still grew.

Three soaks of 0.8.0 on a starved machine all ended early, with the replicas blind and their exporters in doubt. A long pull of an input passed for a pause, which 0.9.0 no longer allows.
The longest had 4 replicas, 126 starts and 261 pauses in 1,221 s, of which the last two thirds were on one core. These are the most MiB in each sixth.

| | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| A replica's memory | 86.5 | 88.3 | 88.7 | 89.5 | 92.5 | 92.7 |
| An aggregator's memory | 69.0 | 69.9 | 70.4 | 70.0 | 70.0 | 70.0 |
| A witness's memory | 79.0 | 79.7 | 80.2 | 79.7 | 79.7 | 79.7 |
| A leaf's memory | 26.3 | 27.5 | 27.5 | 27.2 | 27.5 | 27.5 |
| A witness's folder | 72 | 179 | 199 | 199 | 199 | 199 |

An hour's soak of cf0385a8 on a busy machine had 4 replicas, 525 starts, 1,244 pauses and 167,688 saved publishes. It had no wrong answer, one late ban, and four late and four missed flags on starved hosts.
By sixths, the replica took 91, 112, 121, 121, 130 and 137 MiB. No other node grew by 2 MiB. A run under the heap profiler wrote no profile.

### The live heap is level, and the allocator keeps the peaks

That profiler had been set in a wrapper script, which the nodes bypass, since `tallycast up` names its own program for them.
A soak of 26292783 set it in the replica's own environment. It had 5 replicas, two aggregators, 60 kinds of fault, 78 starts, 209 pauses and 151 floods, at a load of 60 to 180. It was stopped after 1,180 s, and its record was not checked.
Three actors were never killed. Two ran on glibc's allocator with a preloaded thread that logged `mallinfo2` every 10 s, and in one of them that thread also called `malloc_trim`. The third ran under jemalloc's profiler.

| MiB in each sixth | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Live heap, least | 40.1 | 48.3 | 50.5 | 50.6 | 50.8 | 51.1 |
| Live heap, most | 48.1 | 65.2 | 51.9 | 52.3 | 53.8 | 52.6 |
| Resident, least | 73.7 | 81.2 | 95.9 | 95.9 | 96.1 | 104.0 |
| Resident with `malloc_trim`, least | 67.5 | 76.8 | 84.2 | 84.0 | 85.2 | 86.5 |

- The first 10 MiB are two bounded stores, which were full within five minutes: the sampler's 65,536 packets (6 to 11.6 MiB), and the hashes of recent datagrams (0.3 to 5.0 MiB).
- From the seventh minute the live heap grew by 0.6 MiB. In the profile, what grew steadily was the history of attacks, by 0.2 MiB, which keeps at most 10,000, and the table of reads, by 0.1 MiB.
- Resident memory rose in two steps, and was level between them. At the second, it rose by 12 MiB within 10 s while the live heap was the same before and after. The allocator's free space grew instead.

So the growth that this soak showed is memory that a short peak used and glibc kept, and no leak. Which work made the second peak was not found.
A regular `malloc_trim` would have saved 17 MiB. It was not added, because it holds each arena's lock while it works, and its effect on the time to flag was not measured.

The bug stays open because 20 minutes do not show where the steps end, and the hour's 137 MiB were not reached.

### An hour with overloads

[An hour's soak of 956c1e51](../runs/release-checks-0.13.0.md#the-soak) had 3 replicas, 196 starts and 500 pauses, on two starved cores. These nodes were never killed after the first minute.

| Most MiB in each sixth | 1 | 2 | 3 | 4 | 5 | 6 | level? |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A switch | 30.1 | 30.4 | 30.6 | 30.9 | 31.0 | 30.9 | Yes, within 1 MiB. |
| A leaf | 30.5 | 31.1 | 31.2 | 31.4 | 31.6 | 31.6 | Yes, within about 1 MiB. |
| An aggregator | 69.1 | 69.3 | 69.3 | 69.9 | 70.0 | 69.9 | Yes. |
| A witness | 85.0 | 85.9 | 87.1 | 88.6 | 91.6 | 92.0 | No. This was not traced. |
| A replica | 186 | 382 | 261 | 501 | 299 | 302 | Only between overloads. |

The witness's folder stayed under 200 MiB, and no node's descriptors grew steadily.

The replica's large steps came in `long_overload`. While nothing was saved it grew by about 4 MiB a second. When saving resumed it took 130 to 160 MiB more for a moment, and then settled at 260 MiB after the first overload and at 290 after the second.
It stayed at 261 MiB for the 20 minutes between them. The checker reports that growth as a breach of its bound on memory under P10.

The cause was read in the code, and fits those figures, but was not profiled. A router's owner with no grant keeps 32 bytes for each sample, and begins to sum them only past 131,072 datagrams. `KeptDatagrams::decide` and `ExporterGates::take_decided` then each copy them all.
So it is bounded, but in datagrams and not in bytes, and the allocator keeps a part of the peak. Both a bound in bytes and settling in parts came with [16409](16409-outage-takes-gigabytes.md). The soak was not run again, and the witness's growth is still not traced.

## Test

None, since the growth takes half an hour to show.
