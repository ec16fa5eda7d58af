# A copied folder shows that it is one

## Problem

With every folder put back to a copy from an earlier stop, a saved total of 110 came back as a fresh 10 ([4020](bugs/4020-several-old-folders-turn-saved-totals-back.md)). The journal called that impossible to fix, because the nodes hold the same bytes as after a
power cut. That was the wrong guess. The bytes are the same, but the files are not: a copy has a new inode and birth time, even under `cp -a`, and no call sets either.

## Options

| option | result |
| --- | --- |
| Compare only inodes. | Not enough. On the ext4 that was tried, a file that was deleted and made again got the same inode in 2 of 2 tries. It is what remains where there are no birth times. |
| Compare the folder's own inode. | `cp -a old/* folder/` keeps it. |
| Compare the times of change. | `chown -R` changes them, and would stop a cluster. |
| Each log records its own identity, and a witness begins a new log at each start and clean stop. | The first plan. A copy that is written over the folder leaves the later log beside it, and that looks like a crash between making a log and naming it. It also puts two more syncs on the thread that saving waits for. |
| One small file records its own identity and the last log's, and is replaced by a renaming. | Chosen. Writing an old one over it puts old numbers into a new inode. The checkpoint's thread writes it, so saving waits for nothing more, and the protocol does not know of it. |
| Mark the old file as superseded, to expose copies by hard links. | Not needed. `last-log` is already written in place, so in such a copy it names a log that is missing. |

A copy is handed to the protocol as a damaged folder. That state was already modelled and simulated: one is rebuilt, and two wait for the replicas or for an operator. So a move of all three folders needs no command while every
replica keeps running, since the replicas then prove that nothing is missing.

## Order of writing

A witness's own folder gets the record before the checkpoint's renaming, or a power cut during the first start of this release would leave three folders of version 9 with no record. A copy gets it afterwards, or a crash could leave
the old checkpoint with a record that fits.

## Adoption

`tallycast adopt` has each witness stop, write the record, and start again in the same process. Adopting in place was weighed and dropped: the witness has by then forgotten its votes in the register, and may have taken a replica's snapshot.
The call needs the cluster key, like a restore. The marks still apply to an adopted folder.

Folders of earlier releases, and a checkpoint that `restore` or a rebuild has installed, have no record. A rebuild with `--folders` leaves a record that fits anywhere, since its folders are yet to be carried to their hosts.
A copy of any of those passes each time that it is put back, and only the marks expose it. `found` writes a record, so a copy from before the first start does not begin the cluster anew.

## What is left

A snapshot of the disk keeps every inode. So does a copy that was made during a run, if that run then crashed before its next checkpoint and the copy is written over its files. Both are left to the marks.
A file system whose inodes change at each mount makes every start look like a copy. That is safe, and costs an `adopt` after a power cut.
