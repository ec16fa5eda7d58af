# 6051. `restore` cannot take the witnesses' archives if their folders have one name

Status: open

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

- **Kind:** promise. **Needs:** plain use.
- **Promise:** `restore` takes copies of the witnesses' folders, as `witness@N.tar`.
- **Steps:** Give the witness of each host the folder `data/witness`, which `check` passes. Stop the cluster, and archive the folders. Lose them, start the nodes, and restore the archives.
- **Expected / got:** The total should be 1000. The command exits with 1, since "another process is using" its own scratch folder. It showed in 3 of 3 runs. The control passes.

## Cause

`unpack` in src/cli/restore.cpp unpacks all archives into one scratch folder, so equal names overwrite each other. This was read in the code.

## Test

`tests/open/cases/operator/copies_with_one_folder_name.py`
