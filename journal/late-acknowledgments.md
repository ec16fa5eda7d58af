# Late acknowledgments, and traffic that trouble added

Five of the twelve seeds that failed on ec3b2a7 concerned publishers and readers. Each was replayed on that commit, and its cause rebuilt as a script in
`tests/sim/backing_off_test.cpp`. A change of timing gives a seed another run, so only the scripts show that a cause is gone.

## No acknowledgment for 100 ms

In 40018955, 40068155 and 40069247, a replica that takes no updates lost its switch or leaf, and waited for timers in a row. It resent through another switch. It then waited 25 ms
more than usual, for a repeat of the receipt, before it doubted anything. Only then did it ask for a detour or change its leaf, and wait for the next repeat. It now doubts as soon as
a receipt is overdue, which costs a Hello and no resend. These are the longest waits over 33 moments of the fault and two seeds.

| lost | before | after |
| --- | --- | --- |
| The link to the witnesses' switch | 119 ms | 70 ms |
| The leaf | 67 ms | 48 ms |

Under loss the earlier doubt asked for too many detours (51012416), since such a replica hears its switch only once a tick. A switch must now be quiet for 15 ms there, and not 7.5. That has no script.
Seed 50000217 on 325ee87 had the same cause. Seeds 20404825 and 20410253 had the same symptom, and were not replayed.

## More datagrams in trouble than in health

**Queries (40005527).** Throttled witnesses made all aggregators late with their proofs together. Each read went from one to the next, and each change of source needed another proof. Reads now earn their repeats.

| repeats for each read | queries with bunched proofs, as a multiple of health | fresh at 15% loss |
| --- | --- | --- |
| Any number | Up to 2.2 | 99% |
| 0.33 | Not measured | 93% |
| 0.5, which is kept | Up to 1.4 | 99% |

**Updates (40006121).** A publisher of one frame a tick keeps a window of four, and under a full switch it spent the rest on resends. When a queue overflows, the window now shrinks from one and a half times
the new frames in use. In the first 400 ms of a throttle, the updates sent fell from 1.6 to 2.4 times those of health to 1.2 to 1.6, and about as many were saved. Shrinking from the use itself
was not tried, since one queue on a lossy path would then hold counts back.

## What the window misread

| found by | cause | now |
| --- | --- | --- |
| The script of a narrow uplink, where 72 of 120 flags were in time | An echo was timed from the latest resend, though an earlier sending had gone through the same switch. A queue of 150 ms looked like 1 ms, and hid the true samples behind it. | It is timed from the first sending, and 117 to 120 are in time. Dropping only the short samples gave 90 to 117. |
| 51026535 | That cure made the resends after a long outage look like a queue, where there is one switch. | A stamp within 2 ms of the last sending gives no sample. |
| 51010055 | Calls of `publish` had exceeded a window of one frame, and their resends crawled at its pace. 51013863 looked alike, and was not traced further. | Calls that exceed the window while nothing queues raise it to its idle size. |
| 51013145 | Updates that waited for room at the witnesses were taken for a busy host. Probes also spent the little window on the newest update. | That wait is not counted, and a probe takes the oldest update that lacks a stamp. |

## Fresh seeds

| first seed | run | failed |
| --- | --- | --- |
| 51,000,000 | 4,000 | Three held more early updates than the checker then allowed while a snapshot came. 51000960 and 51001979 missed a flood of 1.15 times the limit. |
| 51,010,000 | 8,000 | Two held too much, and four are above. |
| 51,020,000 | 8,000 | Three held too much, 51026535 is above, and 51023414 is in [missing-publishers](missing-publishers.md). |
| 51,030,000 | 6,000 | None, on 4bb235b. |
