# 908. After one failed write, a node never logged again

Status: fixed

## Found by

The outside check of stress and guards, run by a model.

## How it showed

After its log's disk had been full for 2 s, a node wrote no further line.

## Cause

The error stayed set on `std::cerr`.

## Fix

A thread writes each line with `write`, and a later line says how many were lost.

## Test

`test_a_stalled_log_stops_no_probe_and_a_failed_write_ends_no_log` in tests/cluster/test_guards.py.

## Cost

One more thread in each node.
