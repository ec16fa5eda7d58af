# 4323. After a power cut a node goes back to the revision before, because its folder was not synced

Status: fixed

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/power_cut_forgets_revision.py`.
Its kind is "security", and it needs one fault.

## How it showed

Put a switch's folder on ext4. Revoke a token, and cut the power as soon as `apply` returns. Start that switch first.

It should start at revision 2. It started at revision 1, and took the token. With the default commit every 5 s it showed in one of two runs, so the script mounts with `commit=60`. It showed in 3 of 4 runs.

## Cause

`replace_file` (src/runtime/config/cluster_file_io.cpp) renames, and does not sync the folder. `FolderNote::write`, `PrefixMap::keep` and `join` rely on it too.

## Fix

`replace_file` syncs the folder after the rename, for all its callers. `apply` waits for that at each node.

## Test

`test_a_token_is_revoked_beside_a_sick_disk_and_stays_so` in `tests/cluster/test_sick_folders_slow.py`, in the case where only the folder's sync fails.

## Cost

See [the design](../background-copies.md#cost).
