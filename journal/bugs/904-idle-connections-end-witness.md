# 904. Strangers' idle connections ended a witness under a low limit on files

Status: fixed

## Found by

The outside check of stress and guards, run by a model.

## How it showed

With 1,024 files, 1,100 connections with no token made the witnesses fail at their next log.

## Cause

The limit on connections was 1,024, whatever the limit on files.

## Fix

The limit follows the files that the process is granted, and leaves it half of them or 1,024, whichever is less. The log says when
it is lower than usual.

## Test

`test_strangers_leave_a_node_its_files_and_threads` in tests/cluster/test_guards.py.

## Cost

With 1,024 files a node takes 170 connections.
