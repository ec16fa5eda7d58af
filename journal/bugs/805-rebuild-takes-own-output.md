# 805. `reshard` and `renumber` took their own old output for the live folders

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

At a second maintenance, `cp -r` put each live folder inside the leftover of the first. The command kept 1 of 100 saved packets.

## Cause

Any folder with a checkpoint was accepted.

## Fix

A gathered folder that holds another witness's folder is refused. A new folder lists the files that it was built with, and every
start of a witness changes them, so one that has never run is refused too.

## Test

`test_a_second_rebuild_takes_no_leftover_and_keeps_the_way_back` in tests/cluster/test_kept_files_slow.py.

## Cost

Two commands in one stop with `--folders` need `--not-started`, since this host cannot know whether the cluster ran in between.
