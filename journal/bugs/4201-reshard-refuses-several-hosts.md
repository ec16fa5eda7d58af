# 4201. `reshard`, `prefixes renumber` and `variables add --topics` fail on every cluster that is on several hosts

Status: fixed

## Found by

The outside check of the operator's commands, run by a model on release 0.9.0, with the script `tools/reshard_refuses_several_hosts.py`.
Its kind is "promise", and it needs plain use.

## How it showed

Set three hosts up as docs/deploy.md says. Stop the cluster, gather the witnesses' folders, and run one of the commands with `--folders`.

The totals should move. Each command exits with 1: "the witnesses are on several hosts; use `tallycast found`". The operator learns this only after stopping the cluster. A cluster whose room for prefix changes is full has no way out. It showed in 3 of 3 runs.

## Cause

`Rebuild::build` in src/cli/rebuild.cpp calls `found(to)` with the real addresses, and `found` in src/runtime/disk/founding.cpp refuses several hosts. Only loopback addresses pass.

## Fix

A rebuild no longer calls `found`. It writes the first checkpoint of each new history into its scratch folders, as a restore does, and addresses play no part.

## Test

`test_each_rebuild_keeps_the_totals` in tests/cluster/test_hosted_rebuilds.py. Its hosts each have a folder and an address.

## Cost

None.
