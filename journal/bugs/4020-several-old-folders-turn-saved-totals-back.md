# 4020. Several old folders turn saved totals back

Status: fixed

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

Saved totals go back in silence. The manual of 0.9.0 excused this by the assumption that begins "If several witnesses' folders are old".

## Cause

An old folder is a true earlier state, so only something that was written later can expose it. The bug needs every such thing to be gone or out of reach.

## Fix

A copy of files has other inodes and birth times, so the folder [shows that it is a copy](../copied-folders.md), and counts as lost. The argument below overlooked that: the bytes are the same, and the files are not.

## What is left is an assumption

It holds for a snapshot of a disk, which keeps inodes too. So two witnesses and all the replicas that they hear must not be rolled back together, except by `restore`.

Take a cluster that loses its power at time T, and one that runs on, saves more, and then has its folders put back to copies from T. If the nodes that start hold the same bytes in both, they do the same in both. The first must save again by itself, so the second does too.
These ways to give them more evidence were considered, and none was built.

| way | why not |
| --- | --- |
| Wait for the mark of every replica. | One dead ingress would then stop the cluster after a power cut. It also does nothing when the replicas' disks go back as well. |
| Store the mark before each acknowledgment. | That closes only the last second, and makes every publish wait for a replica's disk, which may hang or be missing. |
| Let the third folder judge the other two. | An update that it has released shows that one of them is old, which is allowed, and never that both are. A later life that it knows of may be one that its witness announced and did not live to log. If it was down from T on, it knows nothing. |
| Refuse folders that were last written long ago. | A long power cut looks the same. |

One way in which marks that did exist were lost is closed: a reshard used to void them ([4208](4208-reshard-takes-old-folders.md)).

Two more ways were weighed later. Each would narrow the bug, and neither would end it.

| way | why not |
| --- | --- |
| Do not count a replica with no mark as heard. | A power cut that leaves one of two replicas dead and the other with an empty disk would then need an operator, against P5 and P10. |
| Let switches and aggregators keep marks too. | Their folders go back with their hosts, as the replicas' do. |

Of the two sides, going on doubles nothing and bans nobody. A mark that turns up later still stops saving, and `status` names every replica that has not been heard.

## Test

`test_totals_do_not_go_back_though_every_folder_does` in tests/cluster/test_copied_folders.py, and tests/unit/library/copied_folders_test.cpp for each way to make a copy.

## Checked by another model

The argument holds: nodes that see the same bytes, inodes and birth times must do the same. A replica that has lost its folder counts as rolled back, since it has no mark either.

It needs no snapshot, though. After a move by copying and `adopt`, the originals are still the witnesses' own files from time T. With all three put back and the replica's folder deleted, a saved total of 110 came back as a fresh 10.
That is the same case, so the assumption must name it, and the manual now says to delete the originals.
