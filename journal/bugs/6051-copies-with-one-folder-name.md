# 6051. `restore` cannot take the witnesses' archives if their folders have one name

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

- **Kind:** promise. **Needs:** plain use.
- **Promise:** `restore` takes copies of the witnesses' folders, as `witness@N.tar`.
- **Steps:** Give the witness of each host the folder `data/witness`, which `check` passes. Stop the cluster, and archive the folders. Lose them, start the nodes, and restore the archives.
- **Expected / got:** The total should be 1000. The command exits with 1, since "another process is using" its own scratch folder. It showed in 3 of 3 runs. The control passes.

## Cause

`unpack` in src/cli/restore.cpp unpacks all archives into one scratch folder, so equal names overwrite each other. This was read in the code.

## Fix

Each archive is unpacked into a scratch folder of its own. Plain copies that share a name go under their hosts' addresses, for `restore` and for `--folders`, and both refuse one copy that would stand for several witnesses.

## Test

`test_folders_that_have_one_name_on_every_host_can_be_restored_and_resharded` in tests/cluster/test_hosted_rebuilds.py.

## Cost

None.
