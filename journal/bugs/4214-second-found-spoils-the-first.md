# 4214. A second `found` leaves a new cluster waiting for ever

Status: fixed

## Found by

The outside check of the operator's commands, run by a model on release 0.9.0, with the script `tools/second_found_spoils_the_first.py`.
Its kind is "hang", and it needs plain use.

## How it showed

Start a new cluster. Run `found` on each host in turn, with that host's cluster file, as a script that sets hosts up would.

The cluster should begin. All three runs exit with 0, and all files have one identity. The witnesses say that two folders are lost, and wait for `accept-loss` or a restore. It showed in 3 of 3 runs.

## Cause

The second `found` in src/cli/found.cpp sends a new identity to all witnesses before it learns that one has begun. `prepare_witness` in src/runtime/disk/founding.cpp overwrites the other two witnesses' founding files with it.

## Fix

`found` asks every witness before it prepares any, and takes the identity that one already has or has been prepared for. Witness 0 is prepared first, and keeps the first identity that its process is given, so commands that run at once agree too. A founding file from an earlier process is never reused, since it may be an old copy.

## Test

`test_every_host_may_run_found` in tests/cluster/test_hosted_rebuilds.py.

## Cost

Two more rounds of calls.
