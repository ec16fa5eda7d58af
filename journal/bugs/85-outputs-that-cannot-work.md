# 85. An output that cannot work is not named before an attack

Status: fixed

## Found by

A check of release 0.4.0, run by a model.

## How it showed

With `json_lines` in a folder that did not exist, `status` said nothing until the first ban. A misspelt script, a ban with no route and a nested group
had been dealt with already.

## Cause

The file was first touched when there was a line to write.

## Fix

Each actor checks in every step that it could append to the file.

## Test

`test_a_second_bridge_and_a_log_that_cannot_be_made_are_named` in `tests/cluster/test_orders.py`. All four of the finder's scripts pass.

## Cost

None.
