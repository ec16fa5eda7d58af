# Only commands make histories, and replicas remember them

## The problem

In 0.6.1 the witnesses' folders were the only lasting evidence of the past, and the witnesses inferred from them whether to found, refill or go on. Each inference had a state in which
it turned saved totals into a fresh zero.

| bug | trigger | now |
| --- | --- | --- |
| [131](bugs/131-old-folders.md), 1446 | Old folders at several witnesses, after every replica has restarted | Marks show them, and the witnesses wait. |
| 1443 | `found` from a copy made before the first start, with the disks missing | The witnesses' own files refuse it. |
| 3032 | A library's cluster on three empty folders | It waits. |
| 1314, 1496, 3001, 3002 | The refill was cut short, was slow, or had a stalled witness. | There is no refill. `accept-loss` is refused while a holder runs, and [`backup` and `restore`](backup-and-restore.md) do the job. |
| The rest of [1192](bugs/1192-abandoned-history-merges.md) | Folders put back by hand forked one history. | Marks refuse them, and a restore is a new history. |
| 2604 | Damage in the first start made two folders count as lost. | A prepared folder says that it is new, so nothing is guessed. |

## Founding

| option | result |
| --- | --- |
| The cluster file names the present history. | Every restore and accepted loss would need a copy to the witnesses' hosts. |
| Nothing in the file, and marks refuse a second founding. | The model loses data when no disk of any node is mounted (`NO_REFUSING`). |
| **The file names only the founding.** | Chosen. It is copied once, to three hosts for each shard, and the witnesses notice it without a restart. |

A file of an earlier release need not say whether its cluster has run. Asking for `found` at the upgrade would add a step, and asking for nothing would leave those clusters open to a second
founding. So new files have version 2, and version 1 counts as founded. Clusters that the programs of four earlier commits had made and run came back with their totals, with no step.

A cluster on loopback used to begin by itself. `init` now founds it, so no copy from before the founding exists. The price is that a disk mounted over its folders after `init` hides the founding.

## Marks

The first version kept the last saved update and the witnesses' lives, and compared them with what the three witnesses had together. That has a hole. Take two old folders beside a real one that missed the last
milliseconds before a power cut. The real one covers every stored mark, which is up to a second old, and the last saves are lost in silence. So a mark also holds each witness's latest receipt,
and each witness compares that with its own folder as it found it. An old folder then counts like an empty one, and the rule for two lost disks does the rest. This replaced the comparison of lives
across witnesses. The mutant `own_receipts_unchecked` has the hole.

For the same reason a replica that has restarted does not end the wait after a known loss. Covering its mark proves nothing about its last second.

`accept-loss` with no known loss only excuses the silent replicas. Beginning a new history there would void their marks, and restart every other node for nothing.

## Accepting a loss

Deleting the refill did not end the kind of 3001 and 3002, since the fetch after two lost folders had the same two-second timeout. Now the witness compares vectors with every node that holds all totals, and counts
only rounds in which both other witnesses were heard with nothing to fetch. A fetch that breaks off withdraws the acceptance. An empty folder whose log has an accepted history and no checkpoint counts as blank, which ends the kind of 1496.

## What went wrong on the way

- A folder that was prepared and never used asked no replica, so that a new cluster starts at once. The new simulator trial put a copy of such a folder beside two others, and 19 of 150 seeds lost updates. Then only three such folders together skipped the wait, and 1,800 seeds passed. That was still 1443: on copies of all three, a replica with no mark was told that its counts were saved, in folders that then had to be thrown away. Waiting at every founding was built too, and held up each library program that starts one of three replicas. So the wait is skipped only by a process that took part in the founding, which no copy of a folder can claim.
- Any snapshot page counted as a fetch. Three witnesses that lack the same updates try each other's snapshots for ever, so an accepted loss never took effect. The script of bug 204 showed it. A witness now counts as a source only while its vector is ahead.
- `reshard` started its private witnesses before its replica, and took their wait for a refusal.
- The design was meant to delete code. The tickets, the refill and `covered` went, but marks, their file and the stricter acceptance added about 450 lines more than that.

## What is left

- If every disk goes back, or the copies are less than a second older than the crash, the cluster equals its own past. docs/promises.md states that assumption.
- The check for forked folders stays, since replicas need not have folders.
- The model was written after the first draft of the code, and found nothing new. It has 694,406 states with three harmed folders, and breaks without any one of six rules. It leaves out accepted losses and the marks' age, which the simulator covers.
