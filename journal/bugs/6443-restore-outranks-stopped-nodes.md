# 6443. A restore onto new hosts before the replicas start brings back a revoked token and old limits

Status: fixed

## Found by

The outside check of the operator's tools in release 0.9.1, run by a model.

## How it showed

Its kind is "security". After a restore the cluster runs by the latest of the backup's revision, the nodes' and that of the files (docs/apply.md). A restore does not bring a revoked token back (CHANGELOG.md).

Take a backup, and keep a copy of the files with it. Then revoke a token and set a limit by `apply`. Lose the hosts of the switches and witnesses, with the replicas stopped. Write new addresses into the kept files, start those nodes, and restore. Copy the files to the replicas, which have their folders, and start them.

The replicas' later revision should hold. All 8 nodes took the revoked token, ten times the limit was not flagged, and `status` said "Nothing is wrong". It showed in 2 of 2 runs. With the same steps and the old addresses, the token stays out and the flood is flagged. The rule about most nodes in docs/access.md can be read to allow the token, but not the limits. The fix for 6222 misses this case.

## Cause

`settle_revision` in src/cli/restored_revision.cpp gives the old texts a new generation, and `refuse_undoing` hears only running nodes. The new revision does not say which one it was made from, so a replica cannot see that its own is later. In `Tokens::learn`, the nodes with empty folders then outvote the replicas' memory.

## Fix

A restore keeps the id of the revision, and adds only addresses, which nodes merge with any later texts. [The design](../replaced/relocations.md) has the reasons. Nor can a majority undo a revocation that a revision has made.

Release 0.10.0 keeps this in [another way](9501-moved-restore-loses-later-rules.md).

## Test

`test_stopped_nodes_keep_their_later_revision` in tests/cluster/test_moved_restores_slow.py. It fails on 0.9.1.

## Cost

See [the design](../replaced/relocations.md#cost).
