# 9501. A restore that moved nodes lost the later rules of stopped nodes

Status: fixed

## Found by

The [outside check of the one configuration](../runs/outside-check-config.md), run by a model.

## How it showed

As in [6443](6443-restore-outranks-stopped-nodes.md), restore onto new hosts from an old folder while the nodes with a later revision are stopped. When they return, they drop their rules for the backup's, and no copy is left.
The upgrade did the same to a cluster that 0.9.2 had restored so, if those nodes first returned with the new release.

## Cause

The restore's revision has a later generation, so its texts won whole, though it had changed only addresses.

## Fix

Such a revision notes the one that it was made from, and the nodes that it placed. Merged with texts that are later than that base, it takes them and keeps its addresses. A relocation of 0.9.2 is converted to the same.
Two cases remain forks, which `status` reports: an `apply` before the nodes return, and a later revision from after a resharding, whose nodes are others.

## Test

`test_stopped_nodes_keep_their_later_revision` in tests/cluster/test_moved_restores_slow.py, and the tests `Revision.ARestore*`, one of which merges six revisions in every order.
