# 6447. A restore onto new hosts with the files that were kept with the backup fails, if anything was applied since

Status: fixed

## Found by

The outside check of the operator's tools in release 0.9.1, run by a model.

## How it showed

Its kind is "hang". The guide says to keep a copy of the files with a backup (docs/deploy.md). If the cluster file moves witnesses, `restore` makes a new revision with them from the latest one (docs/apply.md).

Take a backup, and keep a copy of the files. Apply a new limit. Lose the witnesses' hosts. Write new addresses into the kept files, copy them to all hosts, start the witnesses and restore.

The restore should work. The witnesses borrowed the later revision, tried to bind the dead hosts' addresses, and exited. `restore` exited with 1, and said that every witness must run. It showed in 2 of 2 runs, and not without the later `apply`. docs/apply.md does say to edit the folder that was last applied, but that may be lost too.

It is worse if the replicas start only after the restore, and do not get the files that it stamped. The command then exits with 0. The witnesses and switches take the replicas' revision with the old addresses, lose each other, and do not become ready. That showed in 2 of 2 runs.

## Cause

A host's file counts only if its stamp is the latest, so `Settings::at` drops the new addresses. The revision that `restore` makes lies only in the witnesses' register. They do not run by it until a replica has read it there, which it cannot do by the old addresses.

## Fix

A node with no stored revision goes by the addresses in its file, if the revision that it borrows has it on another host where it does not answer. The restore then gives the addresses to all nodes. [The design](../replaced/relocations.md) has the reasons.

## Test

`test_new_witnesses_start_from_older_files_and_the_others_need_none` in tests/cluster/test_moved_restores_slow.py. It fails on 0.9.1.

## Cost

See [the design](../replaced/relocations.md#cost).
