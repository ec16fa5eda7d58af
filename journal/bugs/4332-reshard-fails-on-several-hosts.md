# 4332. `reshard` always fails if the witnesses are on several hosts

Status: same as 4201

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/reshard_fails_on_several_hosts.py`.
Its kind is "promise", and it needs plain use.

## How it showed

Stop a cluster with witnesses on three hosts, gather their folders, and run `reshard --shards 2 --folders gathered`.

It should reshard. It exited with 1 and "the witnesses are on several hosts; use `tallycast found`". So the other scripts here that reshard put the witnesses on one host. It showed in 2 of 2 runs.

## Cause

`Rebuild::build` calls `found` (src/runtime/disk/founding.cpp) with the real addresses, though the folders are local. `prefixes renumber` uses the same code.
