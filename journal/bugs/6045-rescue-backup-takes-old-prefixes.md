# 6045. A backup from a replica lacks changes of prefixes that were saved before its stated time

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

- **Kind:** loss. **Needs:** several faults.
- **Promise:** A backup has all that was saved before its stated time. One from a replica has the added prefixes too.
- **Steps:** Let replica 0 reach the switches but not the witnesses. Add one prefix, and retire another. Cut replica 1 off for 0.3 s, and lose the three witnesses' folders. Take a backup, and restore it.
- **Expected / got:** Publishes should get 200 for the added prefix and 404 for the retired one, since replica 1 answers and has both changes. They get 404 and 200. It showed in 3 of 3 runs, and in 1 of 3 without the short cut. The control passes.

## Cause

`find_sources` in src/cli/backup.cpp ranks and dates replicas by their totals alone. `BackupApi::cut_with_cache` notices an old copy of the prefixes only if an unknown key has a total. This was read in the code.

## Fix

Each replica says how far its copies of the prefixes and variables have got. The backup takes the totals from the most current replica, and each copy from the one that has the most. It states no time after the last read of the prefixes by any of them.

## Test

`test_a_backup_from_replicas_has_the_latest_totals_and_the_latest_changes` in tests/cluster/test_hosted_rescues.py.

## Cost

Such a backup may fetch up to three cuts, and states a time up to half a second earlier.
