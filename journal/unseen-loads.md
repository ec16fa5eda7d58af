# Loads that nothing was tuned for

Once the shared scenarios passed, we ran eleven edits of them for 3 s each, with new seeds. Totals were exact in all.

| edit | flag p99, ms | outcome |
| --- | --- | --- |
| `dense-100` with 20 million prefixes | 17.4 | Sound. |
| `dense-100` with a skew of 1.5 and a Zipf of 0.8 | 18.3 | Sound. |
| 8 replicas with 44,000 prefixes a tick | 21.5 | Sound. |
| `kestrel-sample` with aligned ticks | 23.2 | Sound. |
| `dense-100` with a limit 25 times lower | 23.9 | Twice the CPU. |
| 100 replicas and 64 topics | 31.1 | Three times the CPU, for 38 times the frames. |
| 1,000 replicas | 37.7 | [The switch's echoes](starved-switch.md). |
| 5% loss and 1 ms of jitter | 43.7 | Repair took 3.4 times the bytes lost. See below. |
| `dense-100` with 100 times the bytes | 500 | Overloaded. Counts past 2^20 bytes or 2^10 packets take the slow path. With 40 subscribers it flags in 17.7 ms. |
| `dense-100` with 500 prefixes in each flood | 1,624 | **8,838 floods missed.** See below. |
| 40 replicas with 44,000 prefixes a tick | none | Overloaded at 176 million entries a second, and all 25 floods were missed by some subscriber. |

## Many floods at once

We first took this for overload alone, since 13,000 marked keys filled the filter and sent every entry to a hash table.
With 40 subscribers:

| | floods missed | flag p99, ms | cost to `box-400` |
| --- | --- | --- | --- |
| Before | 2,183 | 214 | |
| Two bits for each key in place of the table | not run alike | | 3%, in page walks |
| One bit for each key, used only past 256 marks; tracks fetched before use | 78 | 76 | none |
| And a sieve that grows | 0 | 44 | 1% |

The 78 were the clue: a late flag is not a missed one. A test with no processes and no clock then missed 158 of 1,500 short
floods, and 6,505 of 8,000. The sieve had 1,024 buckets, and floods pushed each other out before any overflowed. That
broke P8 at any speed, and no earlier test had more than a few floods at once. The sieve now doubles when one note in
sixteen costs another key its level, and frees a key's bucket when its track starts. A fixed large table would have added
cache misses to every cluster, for an attack that most never see.

## Jitter looks like loss

With jitter, most gaps in the sequence are frames on their way. A replica now stops asking for gaps while late frames
outnumber them, and finds true losses by identity. Repair fell from 3.4 to 0.56 times the bytes lost, a subscriber's CPU
from 0.23 to 0.16 core, and the flag p99 from 43.7 to 42.0 ms.

The first version counted every old stamp as a late frame. A leaf copies repairs to its ports with their old stamps, so a
burst of loss turned the requests off just when they were needed. A scripted test of a dead neighbour caught it.

## A delay that was never taken back

One seed in 100,000 (5007133 at 4105a65) missed a short flood: its peak was 0.992 of the limit at every replica. We
suspected the new sieve. In fact one publisher's traffic was placed 13.6 ms early. It had stated that as its delay to the
switch, from one slow answer, and had then moved to a switch that it hardly knew and stated no delay at all. Subscribers
kept the old figure. A publisher now keeps stating its best guess once it has stated any, and an overtaken update cannot
bring an old figure back.
