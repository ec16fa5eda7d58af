# An outside check of regions

A model that wrote none of the product listed what the manual promises for regions, recorded real processes under faults, and checked the records. It found no wrong answer.
The recorder is `tests/hosts/region_record.py`, and its checks are in `tests/history/region_checks.py`. They are not in the test suite.

## The setting

It is the map of docs/regions.md, with round trips of 86, 160 and 230 ms, and 21 nodes. Each region has one replica that takes updates and one that takes sums. Clients publish and read at each replica, from its own host.
Routers send unsampled sFlow: one crowd at 0.875 of the limit through all ingresses, another that moves between them, and a flood at twice the limit about every 0.3 s. Half of the floods are under the limit in each region.
One in nine lasts 2 s, and has a bystander at 0.875 in its prefix. The machine was shared, with a load average of 110 to 160 on 32 cores.

The faults are: a cut region; a lost core that returns with empty disks; one-way loss of 30% and 100%; replicas killed, and paused; two lost cores in turn; a paused core; and restarts with empty disks beyond a cut.

| promise | what is checked |
| --- | --- |
| P1, P6, P7 | Each total of a ledger is the sum of its first calls, with all saved ones at the end. Stamps are unique. After each fault a router's packets are counted exactly, unless their ingress died. |
| P2, P5 | No answer of a run falls, no read has part of a publish, and a restarted replica has all that was saved before. |
| P3 | All replicas agree after each fault. |
| P4, also with a caller's bound | A fresh answer's age is within its bound: the cluster's, or 100 to 2,000 ms. Each answer has all that was acknowledged, or that any replica had answered, by its stated age. |
| P8 | No flag is for a crowd, comes before its flood, or comes a second after it. |
| P9 | A replica that misses a flood says within 2 s that such a one is not sure, or is still refusing to list alerts. |
| P11 | Only victims are banned, and only after their proof. |

## The records

| program | seed | loss | faults | saved publishes | answers (fresh) | flags | misses, all reported | victims banned |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a build with assertions, from a tree shortly before 6c68a7fa | 2 | 0.1% | 8 | 2,829 | 9,172 (4,541) | 2,171 | 115 | 40 of 42 |
| the same | 5 | 2% | 6 | 1,863 | 6,096 (2,497) | 1,622 | 114 | 31 of 32 |
| release, e88e0924 | 7 | 0.1% | 8 | 2,002 | 4,897 (1,796) | 1,762 | 327 | 23 of 41 |
| the same | 8 | 0.1% | 3 | 1,053 | 3,040 (1,608) | 796 | 36 | 16 of 16 |

The first record was spoiled in four ways, and each was caught: halved ages, a status with no weakness, one more packet, and a ban of the bystander.

## What failed

- A first trial had flags on the publishers' wide keys. Their calls really were over this low limit, so they were made smaller. No crowd was flagged.
- With seed 2, one replica stopped cleanly, as on SIGTERM, which the recorder never sends. So that record fails the check that nodes stay up. Another test run on the machine was being ended by process ids just then. That is the likely cause, and is not proved.
- With seed 8, three misses were first called silent. Each was at a restarted replica that still refused to list alerts after the flood had ended, as P5 demands. The check now counts that refusal as a report, and the same record passes.

## Lateness, which proves little here

- The first five phases of seed 7 were badly slowed, the recorder too. Even with no fault, 68 of 192 flags were missed, and reported. Its later phases were like the other records', and so was the calm phase of seed 8, with the same program.
- Outside those five phases, the median flag came 65 to 115 ms after its flood began, light included. Lost and paused cores hid no flood, but for those around the replica that stopped.
- Totals agreed within a second, except twice in those phases, after 1.6 and 1.7 s.
- Bans outlasted their linger of 4 s, by up to 15 s with 2% loss. The one that was traced was listed as unconfirmed for much of that time.
- While only the path from one region to one other is dead, a flood that enters by the first is missed in the second, though both hear the third. That is reported.

## What was not judged

P8's 50 ms, P10, P12 and P13. Scripts, BGP, orders, sampled traffic, shards, leaves, and the libraries. Power cuts, old disks, and clocks that differ.
No answer can be fresh at 20 ms on this map. A replica called its detection full in only 10% to 41% of its answers, so the check of P9 was often easy to pass.
