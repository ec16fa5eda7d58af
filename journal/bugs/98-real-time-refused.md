# 98. Nothing says that real time was refused

Status: fixed

## Found by

A check of release 0.4.0, run by a model.

## How it showed

In a container the fast thread ran at ordinary priority, with no word of it.

## Cause

The refusal was not reported.

## Fix

The log and the metric `real_time_refused` say so.

## Test

- `test_a_refused_priority_is_logged_and_has_a_metric` in `tests/cluster/test_priority.py`

The finder's script was run on 0.5.0 before its later fixes, on a loaded machine. It passed.

## Cost

None was recorded.
