# A node stores its copies in the background

## The problem

A node keeps copies of the applied revision, the prefixes and its exporters, so that it can start while the witnesses are down. Each was written by the thread that takes changes, under that thread's lock.
The outside checks, run by models, hung or filled one disk. The node then took a revoked token (bug 4111), missed new prefixes (4110) and could not stop (4121). A write that failed was logged once and never repeated (4321, 5011).
No folder was synced after a rename (4323).

## Options

| option | why, or why not |
| --- | --- |
| Stop a node whose disk is sick. | A replica needs no disk to count and flag, so this would turn a harmless fault into lost traffic. |
| Give each write a time limit. | A thread cannot leave a write to a frozen file system. |
| Give all of a node's files one thread. | A 32 MiB list of prefixes would hold up the marks, and the library and the program would have to share it. |
| **Give each file a thread, by one class.** | The marks were written so already, and had none of these bugs but the missing report. |

## The choice

`FileKeeper` holds the latest contents, and its thread writes them, syncs the file and its folder, and tries again twice a second after a failure. A write that has been due for 5 s is reported, and nobody waits for it any more.
A node uses a change first and stores it after. Commands wait for the copy for up to those 5 s, so a power cut after `apply` returns finds it on every sound disk.

A node that stops leaves a stuck thread behind. After a restore the node starts again in the same process, and that thread's old contents could then replace newer ones. So keepers of one file take turns, and an abandoned one begins no further write.

## Cost

Each file has a thread that mostly sleeps, and each replaced file costs a second sync. A node that is killed before its disk has taken a revision starts from the one before, until it reaches any other node. `apply` and `status` name it while that could happen.
