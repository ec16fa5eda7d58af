# Two witnesses outlive the third

## The problem

A starting witness needed both others. So once a site was lost, any restart of a second witness stopped all saving ([bug 132](bugs/132-restart-with-one-dead.md)).
The benchmark hid that: it excused a witness that never served again, and the counts that were never saved, whenever another witness was gone for good.

## The options

| option | verdict |
| --- | --- |
| Five witnesses | It survives more, but costs two more disks and streams at all times, and the same stop comes one failure later. |
| A command that drops a witness | Nobody is there to give it within seconds. |
| Fence and seal | Chosen. [The manual](../docs/protocol.md#a-lost-witness) has the rules. It costs nothing while all three run. |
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
and the restart after the first seal. The register's search has two restarts, in 11 million states. `NO_LATEST_ANSWERS` needs `UPDATES=1 FAULTS=2 SEALING LATE`, and took three minutes, so it is left to its mutants.
A second fence, zombies and late answers are only in the simulator.

## A check that was wrong

The overload runs compared what an aggregator sends in trouble with what it sends in health, by the second. But it sends 20 repeats for each flood, and each flood's strength is drawn. One seed had 7 of 12 floods over the limit in
health and 24 of 25 in trouble, and failed. Those repeats are now judged by the flood, which allows less than before when the trouble has fewer floods.
