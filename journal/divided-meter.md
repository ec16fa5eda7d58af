# A meter that is divided among threads

## The problem

`big-carpet` brings 59 million records a second, and 10,000 floods pass their limit with the same ingress's tick. On the new steady path it missed none, but its flags took 77 ms.
We sampled every thread 4,000 times a second, and laid the samples out along time.

| stage | what it took |
| --- | --- |
| Adding the records that reach the limit | 30 ms, for traffic that came in 15 |
| Raising the flags | 25 ms: the aggregator's own alerts, page faults as the list grew, and sorting the rises |
| A replica | About 20 ms, since it reads each rise from three meters |
| The rest of the carpet | The meter's thread was 96% busy and dropped frames, so lone floods were late. Each switch's pipeline was 55% to 100% busy. |

## The options

| option | verdict |
| --- | --- |
| Make the one thread faster. | Built first, and kept. It was still full throughout a carpet, and a lone flood took 58 ms. |
| Give each aggregator a third of the keys. | Not built. A dead aggregator would hide floods until the others had noticed. |
| Let ingresses stop signalling flagged keys. | Not built. Only subscribers hear of flags, and an alert needs rates to end. |
| Threads for the cells alone. | Not built. The cells were a third of the time. |
| Four sectors, with the receiving thread dealing each record to one. | Built. Dealing took 4 ns a record where we had reckoned 1, probably because other cores held the lines that it wrote. Frames were still dropped. |
| **Four sectors that each pick their records out of one log.** | Kept. |

A sector has its own cells, judge and list, so a turn's result does not depend on the threads, and the simulator runs the same four in a row. Three helpers wake only for a turn of 16,384 records.
The fast thread takes any sector that no helper has begun. A meter in a cluster with no aggregators has one sector, as has the meter for hosts.

## What each change gained

These are single runs of `big-carpet` on 32 shared cores, whose speed varied by a quarter. The first is of 9 s, and the others of 20. None missed a flood.

| build | median flag, ms | worst | datagrams that the meters' sockets dropped |
| --- | --- | --- | --- |
| Before | 54 | 77 | 17,806 |
| Alerts on the aggregator's first thread, a reserved list, resting from the rise on, batches of 256 KB, and room for 16,384 tags of copies | 36 | 54 | 9,578 |
| And four sectors by dealing, with the switch's senders copying large batches to the meters | 32 | 46 | 1,651 |
| Sectors by picking, a heap that is touched at the start, and each meter beginning its rises at another third of the subjects | 29 | 39 | 0 |

The changes within a row were not timed apart. In `meter_benchmark`, resting from the rise, the reserved list and fewer look-ups took a record from 17, 17 and 20 ns to 10, 12 and 12 as a carpet begins.
In the profiles, the senders took the pipelines down to between 43% and 57%.

These runs of 9 s alternated on a machine that was far slower and had a busy host. `kestrel` took 28 of its 32 cores.

| | before | after |
| --- | --- | --- |
| `big-carpet`, floods missed | 24, 18, 5 | 0, 0, 1 |
| Flag p99, ms | 115, 140, 113 | 64, 75, 116 |
| Worst flag, ms | 139, 159, 177 | 92, 140, 158 |
| `kestrel`, the aggregators' cores | 2.28, 2.24, 2.29 | 2.51, 2.49, 2.45 |
| All cores | 29.1, 27.8, 29.0 | 28.3, 28.3, 27.7 |

**So the promise holds on the one machine and not on the other.**

## What it costs

Aggregators take about 9% more at Kestrel's load, which is under 1% of the cluster, and about 30 MiB. With one core, a carpet's record takes about 13 ns where the undivided meter took 9.
Picking with AVX-512 took a record at Kestrel from 3.7 bare adds to 3.4, against 3.2 undivided.

## What failed

- A pass that only prefetches cells gained nothing, though that prefetch had the most samples of any instruction.
- A whole run of `big-carpet` overflowed the benchmark's own record of updates, whose sampling had left the floods out of its estimate.

## What is left

Receiving, decrypting and copying are on one thread, and take about half of it in a carpet. A replica needs 1 to 2 µs for each new alert, of which page faults and the view's copy are about half.
