# 4216. `restore` from a host whose clock is behind exits with 0, and the cluster never starts

Status: fixed

## Found by

The outside check of the operator's commands, run by a model on release 0.9.0, with the script `tools/restore_with_clock_behind_hangs.py`.
Its kind is "hang", and it needs several faults.

## How it showed

Cut the power and lose all three folders. Start every node. Run `restore` with a clock that is behind that of the last `found` or `restore`. The same showed once with true clocks, after several restores within seconds.

The cluster should run from the backup. The witnesses say that two folders are lost, and advise another restore. It showed in 3 of 3 runs.

## Cause

`draw_history` in src/cli/restore.cpp ranks the history by its own clock and by `/v1/status`, where a starting replica gives no generation. `LostUpdates::on_mark` then takes the old marks for later ones. The witnesses knew the highest generation, and `accept-loss` uses it.

## Fix

The new generation is above the witnesses' own clocks, their folders' histories, the marks that they have seen, and those that running replicas hold. For a stopped witness the command reads the checkpoint's first record. A reshard likewise goes above the histories that it read.

## Test

`test_a_restore_from_a_host_whose_clock_is_behind_begins_a_later_history` in tests/cluster/test_hosted_restores.py.

## Cost

None. If every folder is lost, no replica runs, and all witnesses' clocks are behind too, the witnesses still stop when a replica returns. A second restore then works.
