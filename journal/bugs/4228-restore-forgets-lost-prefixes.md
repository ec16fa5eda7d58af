# 4228. After a restore, `lost-prefixes.txt` lacks some of the lost prefixes

Status: fixed

## Found by

The outside check of the operator's commands, run by a model on release 0.9.0, with the script `tools/restore_forgets_lost_prefixes.py`.
Its kind is "loss", and it needs one fault.

## How it showed

Take a backup, and add 40 prefixes whose keys lie in two shards. Restore. Let shard 1 answer the replicas later than shard 0.

All 40 should be listed. Every replica lists the same 22, so an operator who adds the list again leaves 18 untracked. A second restore erases the first one's list in the same way. It showed in 3 of 3 runs.

## Cause

`PrefixMap::keep` in src/detector/node/prefix_map.cpp replaces the file each time that it finds a loss.

## Fix

The file now gains each new loss, and keeps its earlier lines unless those prefixes are tracked again.

## Test

`test_the_prefixes_that_a_backup_lacks_are_all_listed_though_one_shard_answers_late` in tests/cluster/test_hosted_restores.py.

## Cost

None.
