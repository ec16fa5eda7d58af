# 6584. After a restore onto spare hosts, edited files cannot bring the witnesses back to their own

Status: fixed

## Found by

The outside check of relocations, run by a model.

## How it showed

Its kind is "hang". While the witnesses are down or have all moved, an edit of the folder takes effect by a restart (docs/apply.md).

Apply, and restore with the witnesses on spare hosts. Stop all nodes. Carry the witnesses' folders back to the first hosts, write those addresses into the file, copy it to every host, and start.

The cluster should run. All three witnesses tried to bind the spare hosts' addresses, and exited with 1. `apply` needs them, so it cannot help. It showed in 2 of 2 runs, and not with a third set of hosts. It is a regression: 0.9.1 passed in one run.

## Cause

`Settings::at` in src/detector/config/settings.cpp relocates even an edited file. Nothing tells it from one that is from before the restore, since the stamp is the same. This was read in the code.

## Fix

A starting node takes such a file for an edit if it was written after the restore, puts a witness and the node itself back, and the node's folder knows of the restore. None of those nodes may answer on the spare hosts. It then makes a later relocation, which spreads to the others. Letting every file with the latest stamp count would bring back 6447.

After a restore that moved every node, the folders are still refused on the first hosts, since they look like a rehearsal's (6441). A node that moves back with an empty folder does not start until it has heard one that kept its own.

The first of those has no safe fix. A rehearsal's host that takes over a real host's address, and starts while the real cluster is down, has the same folder, file and silence as the first node that was carried back.
Letting it start would bring the rehearsal's bans and marks into the real cluster. So it is refused. One `apply` on the spare hosts says that the restore was real, and the folders can then be carried back.

## Test

`test_witnesses_are_carried_back_to_their_first_hosts` in tests/cluster/test_after_moved_restores_slow.py. It fails on the build before the fix.

## Cost

It relies on the file's time of change, so a copy that keeps a time from before the restore is no edit. A replaced node that heard of the restore, is given its old file anew, and starts while its successors are all down would move the addresses back too. That was not tried.

## The final fix

The operator [says so](../one-configuration.md): `apply --without-witnesses` makes a revision with the first addresses, even if no node runs, and nodes start with it from a copy of that folder. The same test now also moves every node, and the script is gone.
