# 1121. A second `reshard` after an undo starts on the first attempt's folders

Status: fixed

## Found by

The outside check of the operator's tools on 0.5.0, run by a model.

## How it showed

Both attempts gave the new folders the same names, so the copies landed inside the abandoned ones. The witnesses started on those, and 1,000 saved packets read as a fresh 1.

## Cause

Nothing in the cluster file or the folders told two attempts apart.

## Fix

Each `reshard` and `renumber` gives the cluster a new name. A witness and `check` therefore refuse the folder of any other attempt.

## Test

`test_a_witness_refuses_the_folder_of_a_command_that_was_undone` in `tests/cluster/test_reshard.py`. The finder's script passes.

## Cost

None.
