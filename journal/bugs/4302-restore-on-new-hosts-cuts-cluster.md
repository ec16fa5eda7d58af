# 4302. A restore onto new hosts exits with 0, and then cuts the cluster apart for good

Status: same as 4224

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/restore_on_new_hosts_cuts_cluster.py`.
Its kind is "hang", and it needs several faults (the disaster that a backup is for).

## How it showed

Keep a copy of the folder, as the guide says. Apply one more limit, and take a backup. Lose the hosts. Give two of them new addresses in the copy, copy it to the hosts, start all nodes with empty folders, and restore.

The cluster should save. The nodes took the dead hosts' addresses from the backup, and nothing was saved. `apply --overwrite`, which `status` advises, failed for want of witnesses. After a restart, 5 of 8 nodes exited with "Cannot assign requested address". No documented step gets out of this. It showed in 2 of 2 runs.

## Cause

The backup holds the cell `applied`. `Settings::at` prefers any revision that is later than the folder's note, and `Reloader::change_nodes` then moves every other node. `restore` does not compare its cluster file with the backup's revision.
