# 804. A resharded or renumbered cluster started on missing folders

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

A shard whose new folders were not copied answered zero as fresh. A second `renumber` in one stop overwrote the file that undoes
the first, and putting it back gave zeros too.

## Cause

Three missing folders meant a new cluster, and the copy of the old cluster file had one fixed name.

## Fix

Both commands write `founded = true` into the new file and into the copy of the old one, so witnesses with no folders wait. A copy
never replaces another, but takes the next number.

## Test

`test_rebuilt_folders_must_be_there_and_can_be_gathered_once_they_have_run` and
`test_a_second_rebuild_takes_no_leftover_and_keeps_the_way_back` in tests/cluster/test_kept_files_slow.py.

## Cost

The finder's script for the second half no longer reaches its verdict, because a second command on gathered folders now needs
`--not-started` (bug 805). The second test above takes the same steps with that flag, and demands the totals after the undo.
