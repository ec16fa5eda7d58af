# Two witnesses outlive the third

## The problem

A starting witness needed both others. So once a site was lost, any restart of a second witness stopped all saving ([bug 132](bugs/132-restart-with-one-dead.md)).
The benchmark hid that: it excused a witness that never served again, and the counts that were never saved, whenever another witness was gone for good.

## The options

| option | verdict |
| --- | --- |
| Five witnesses | It survives more, but costs two more disks and streams at all times, and the same stop comes one failure later. |
| A command that drops a witness | Nobody is there to give it within seconds. |
| Fence and seal | Chosen. [The manual](../docs/internals/protocol.md#a-lost-witness) has the rules. It costs nothing while all three run. |
| The same, but the third may return through one survivor | It would let a witness that was only cut off replace a survivor that has died. But the other survivor may itself be only cut off, and still vouch. `NO_RETURN_THROUGH_BOTH` finds the loss. |

So a fence has a price, and its time is a trade. With a closed port there is none, since a new process needs both others anyway. With a silent host, a short wait loses if a survivor dies during the cut and stays
dead after it, and a long one loses if a survivor restarts during the wait. The first stop ends when the dead witness is started again, even on an empty disk. The second lasts until the lost site is replaced.
The plan was a minute. It is 10 s, which outlasts a rerouting, and lets `site-cut` restart a witness after 14 s.

A fence is a life with no random bits. Both survivors therefore choose the same one with no agreement, a process that takes the same count outranks it, and no other role needed a change.

## What the rules needed beyond the plan

| rule | without it |
| --- | --- |
| A recovery counts answers only from each peer's latest life. | Witness 0 logs the third's new life, loses its disk, and recovers from witness 1, which has yet to hear of that life. Its late answer lets the third in behind a seal that still stands. |
| A process that knows of its successor does not answer for it. | The same, with a zombie's disk. |
| A seal takes cells only from the partner's latest life. | A partner that has restarted on an old disk gives a short list, and a change is lost. |
| No witness recovers from one other once a loss is known. | Two old folders with the same seal go on, though the third has returned since. |
| Behind a seal, one peer's word confirms a suspected loss. | A mark that comes late stops nothing while the third is away. |
| An outlived witness is asked for no repair or snapshot. | In 4 seeds of 8,000, a recovery picked the dead one so often that it took over a second. |

## The models

With one fence and one update, the whole search has 790,000 states for one restart. Two updates did not finish in ten minutes, so trimming and registration are searched with the third cut off for good,
and the restart after the first seal. The register's search has two restarts, in 11 million states. `NO_LATEST_ANSWERS` needs `UPDATES=1 FAULTS=2 SEALING LATE`, and took three minutes, so it is left to its mutants. With the rule, that search holds, in 11.5 million states.
A second fence, zombies and late answers are only in the simulator.

## A check that was wrong

The overload runs compared what an aggregator sends in trouble with what it sends in health, by the second. But it sends 20 repeats for each flood, and each flood's strength is drawn. One seed had 7 of 12 floods over the limit in
health and 24 of 25 in trouble, and failed. Those repeats are now judged by the flood, which allows less than before when the trouble has fewer floods.

## A fence that is forgotten

After two lost folders, the witnesses take cells back from replicas, but not those whose ballots name a life that no folder knows. A fence is such a life once both survivors' disks are gone, so a loss that used to mend itself
waited for the operator. The fence that follows a known life is now allowed, since the next life outranks it. A survivor's life from a restart behind the seal is not, so that case still waits.

## Seeds

Of 32,000 seeds of the kind `lost-site`, none lost anything, and nine were late. Four asked the dead witness for snapshots. In four, the run itself killed a witness while another had yet to hear of its fence.
In one, the witnesses counted two folders as lost and waited, most likely because a mark named a zombie's life. That is not confirmed. The last 8,000, after the fixes, all passed.

## The restart under load

A copy of `site-loss` that was cut to 17 s had no wrong answer and missed no flood, on 16 cores. The survivor served 1.88 s after its start, and the drain took 2.25 s, against 2 s. It peaked at 1,364 MiB, against 1,024,
because it read its whole log into memory. The log is now replayed write by write, through 2 MiB.

The whole scenario was then run three times before that change and three times after, on a machine that it saturated at 29 to 31 cores. No total was wrong, but floods were missed in four runs, and in one the counts had not drained by the end.

| | whole log in memory | write by write |
| --- | --- | --- |
| A witness's peak, MiB | 1,361 to 1,399 | 903 to 1,064 |
| Catching up, s | 4.5 to 9.9 | 2.3 to 21 |

So `site-loss` has not been seen to meet its `[expect]`.

## Where a restart's time went

| cause | how it showed | cure |
| --- | --- | --- |
| The log holds three seconds of the stream, and nothing is saved while a survivor replays it. | On 0.8.0, in a copy of `site-loss` cut to 24 s, it served after 3.7 s, and the drain took 4.7 s. | Behind a seal the log is a quarter as long. Doing that always would cost reads four times the checkpoints, though with three witnesses no restart stops saving. |
| A witness touched its whole ring before it started. | A replacement served after 5.06 s. The profile had 4.9 s before its first turn, nearly all of it clearing pages. The recovery took 0.13 s. | It starts with 64 MiB, and wraps early until another thread has got the rest. Touching pages on use would stall saving for each of them. |
| Each search for holes walked all early updates. | It took most of a returning witness's first thread. | One run of them is passed at once. |

With only the first cure, each whole scenario ran once on 32 cores. Those are slower than the machine above, and the cluster took 25 to 27 of them.
No total was wrong, no answer falsely fresh, and no flood missed or falsely flagged. Misses are in bold.

| | target | `site-loss` | `site-cut` | `site-replaced` |
| --- | --- | --- | --- | --- |
| Flag p99, ms | 20 | **32.7** | **21.6** | **24.1** |
| Worst flag, ms | 50 | **82** | **91** | 36 |
| Fresh share | 0.88 | **0.81** | 0.91 | 0.89 |
| The survivor serves after, s | 2 | 1.29 | 1.07 | 0.91 |
| The replacement serves after, s | 2 | | | **5.5** |
| Drain, s | 2 | **2.04** | 1.83 | 1.60 |
| A witness's MiB | 1,024 | 976 | 943 | **1,160** |
| The cores waited for their host, s | | 27 | 2 | 17 |

In the quietest run most late flags came in the half second of the drain, when the replicas' fast threads need twice their usual cores. Pacing the drain was not tried.
That replacement took three snapshots, and dropped 105,000 early updates.

A later `site-loss` with all three cures had a host that kept the cores waiting for 226 s. It missed 3 floods, and flags were as late before the faults as after. `site-replaced` did not finish there.
So a host that is short of cores is enough to explain the missed floods of the last section.
