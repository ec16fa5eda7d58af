# The outside check of the promises of 0.10.0

A model that wrote none of this release recorded what clients sent and got back while nodes failed, and checked each record against [the promises](../../docs/promises.md), which include the brief's five as P1 to P7.
Two clusters shared four cores of a machine whose load was 140 to 245, so wrong answers and losses were judged, and times were not. Every seed was new.

**No record has a lost or doubled count, a part of a publish, a false fresh answer, a revoked token that was taken, or a ban of a harmless address.** Bans can end late: [9652](../bugs/9652-lost-datagram-prolongs-bans.md).

## The records

| check | cluster | faults | publishes | reads | promises | result |
| --- | --- | --- | --- | --- | --- | --- |
| `site_record.py`, 96511 | Sums, 2 shards, GoBGP | 20 | 2,269 | 4,704 | P1, P2, P4 to P7, P11, P12 | A growth outlasted two restores: [9651](../bugs/9651-manual-omits-growth-through-restore.md). |
| `site_record.py`, 96512 | Updates, GoBGP | 20 | 2,643 | 4,880 | The same | Two bans did not end, as the rig's router had fallen silent. |
| The same, once the router went on | | 18 | 1,788 | 3,350 | The same | Held. |
| `run.py`, 96513 | Updates, leaves | 7 | 2,398 | 3,777 | P1 to P7 | Held. Flags and the recovery were starved. |
| `run.py`, 96514 | Sums, 2 shards | 6 | 3,056 | 4,930 | P1 to P8, P11 | Bans ended late, one began late, and detection stayed weakened for 20 s. |
| The same, with only `attack_under_faults` | | 1 | 2,947 | 4,087 | The same | Bans ended late again, which led to 9652. |
| `operations.py`, 96516 | Updates | 5 | 1,984 | 1,733 | P1, P5, P6, P11 | Held. |
| `features.py`, 96515, twice | Sums, 2 shards | 8 | 4,388 | 7,055 | P1, P5, P6, P11 | Both failed on late ends of bans, and on nothing else. |
| `library.py`, 96517 | Updates, 2 shards, C++ and C | 5 | 12,362 | 5,447 | P1 to P8 | Held. |
| `flags.py`, 96518 | Updates, C | 2 | 1,036 | 911 | P1, P4, P8 | Held. |
| Another rig, 96521 | Updates, HTTP, C++ and C | 6 | 4,976 saved | 22,072 | P1 to P8, P11 | Held. |
| Another rig, 96522 | Sums, 2 shards | 8 | 6,999 saved | 12,372 | The same | One recovery took 10.1 s for 10, and one flag was not seen. |
| `upgrade.py` from 0.9.2 | Three clusters | | | | Stored totals, prefixes and bans | All were whole. |
| Floods by sFlow on three prefixes | 2 actors, 2 ingresses | 19 | | | P13 | All 46 floods had one record. |

- The three site records also had 3,172 tries of tokens, 80 applies, 270 orders and 9 restores.
- In the other rig, 30% of the pipelined publishes had 1,000 keys in each topic. Its readers were made to report any read with a part of one, and none did. 61 fresh answers were excused from the 20 ms, because their client was held up on the way back.
- The flag that was not seen was due at a replica that was killed 1.3 s later. The record has no alert of that replica from the last 1.8 s of its life, so the poll may have missed it.
- The first run of `features.py` had idle routers that counted as silent, which has since been mended. In the second, the meters often did not hear the ingresses in time, and one ban lasted 82 s. Starvation and 9652 could not be told apart there.
- Each flood's record had to begin and end within 0.5 s of the truth, with a peak within 25%. Actors were killed, stopped and paused, switches stopped and paused, and ingresses and witnesses paused.
- `library.py --aggregators 1 --shards 2` did not start. It waits for `read_local` of keys that it also reads with `read`, which the manual says not to do with sums.

A last record, `site_record.py --shards 2 --sums --seed 96530`, ran on the commit "Record what is left of declared routers as open bugs", and so lacks the later fixes. It had 6 faults, 500 publishes and 866 reads.
**It failed one check.** Two bans still stood 7 s after the last flood, and again after the restore, while the router was silent. Both were listed as unconfirmed, as their ingress was not heard in time.
Its log names no lost datagram, so this may be starvation and not 9652. It was not traced. Every other check held.

## What no check here covers

- The times of P3, P8 and P11, and P4's clause on stamped updates, which need a quiet machine.
- P9, and P10's bounds on memory and disks, its overloads and its far nodes.
- P1's clause on border ports and moves of routers. P6's power cuts, since a kill leaves the page cache.
- P11 for scripts, Flowspec and the ten minutes of an unconfirmed ban. P13's missing ingresses, and the page.

## Two checks that changed

- The site's router now sends a trickle after its last flood. A ban rightly stays while its router is silent, so the old ending could not pass. The 7 s that bans have to end are the same.
- A restored variable may have a later size, as 9651 explains. That is weaker. Another model read the change against bug 6267, and found that it allows only sizes that were declared.

All 52 spoiled records are still caught.

## Read, and not run

- **The benchmark's judge** is as strict as before for a scenario with no map. The longest path is then zero, so the afterglow, the time by which a flag is owed and the time of a miss are the old ones. No region is cut or stranded, and the excuse for muted ingresses is the same inequality. Unreported misses now fail too.
- **The impairer** delivers nothing early. A datagram is due at its sending plus the old delay plus the way's, and leaves only once that has passed. The shortest way only tells a receiver how long it may sleep.
- **The real-time heap** has no race that reading shows. Its stacks are only pushed to or emptied whole, so no block is mistaken for one that came back. A chunk's class is written before any of its blocks leaves the thread. A thread's `given_out` never falls for blocks that others free, so it is a loose bound on how many of another's blocks that thread keeps.
- **[The changed tests of records](changed-tests-records.md)** match the diff, and each replacement is as strict. The peaks keep their 10%, and the flow's times are still demanded of its record. The cluster tests now cut only the way from an ingress to the actors, so none of those that changed cuts the way of the wishes.
