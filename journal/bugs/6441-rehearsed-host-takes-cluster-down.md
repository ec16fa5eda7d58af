# 6441. A host that served in a rehearsal takes the real cluster down when it replaces another

Status: fixed

## Found by

The outside check of the operator's tools in release 0.9.1, run by a model.

## How it showed

Its kind is "hang". A rehearsal of a restore does not reach the real cluster (CHANGELOG.md). A host is replaced while the others run on (docs/deploy.md).

Apply, and take a backup. Rehearse a restore on three spare hosts, from a copy of the folder that moves every node. Stop the rehearsal. Later let one of those hosts replace a real one, with `apply` and `join` as in "Replace a host". The guide removes only its `cluster.toml`.

The cluster should go on saving. Every real node took the rehearsal's revision, with its addresses, and a publish got 503. With the new host stopped again, `apply` failed for lack of two witnesses. A switch that was restarted with the right files exited, since it could not bind the rehearsal's address. It showed in 2 of 2 runs, and not with the host's data folders emptied.

## Cause

`settle_revision` in src/cli/restored_revision.cpp gives the rehearsal a revision with the present time as its generation, under the real name and identity. It outranks every later real `apply`. `is_of` in src/detector/node/apply/follower.cpp accepts the stored copy, and `exchange` spreads it. Neither asks in which history it was made.

## Fix

A restore that moves every node notes which witnesses it has left. A node whose file names one of them refuses to start on such a folder, and says to empty it. A running node ignores such a revision. [The design](../replaced/relocations.md) has the reasons.

## Test

`test_a_rehearsal_writes_no_file_and_its_folders_stay_out_of_the_real_cluster` in tests/cluster/test_moved_restores_slow.py. It fails on 0.9.1.

## Cost

See [the design](../replaced/relocations.md#cost).
