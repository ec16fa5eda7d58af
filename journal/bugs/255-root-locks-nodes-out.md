# 255. Commands that root ran left files that no node could read

Status: fixed

## Found by

The outside check of saving, run by a model.

## How it showed

After `ingress`, `reshard`, `renumber` or `prefixes add` on the installed files, restarted nodes exited with "Permission denied".

## Cause

Files were replaced by new ones, which took the owner and the umask of the command.

## Fix

A replaced file keeps its owner, group and mode. A new one takes its folder's, unless it is a secret. New witness folders take
those of the old ones.

## Test

`test_commands_that_root_runs_leave_the_files_to_the_nodes` in tests/cluster/test_kept_files_slow.py.

## Cost

None.
