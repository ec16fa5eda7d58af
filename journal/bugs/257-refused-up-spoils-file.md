# 257. A refused `up` spoiled the cluster file

Status: fixed

## Found by

The outside check of saving, run by a model.

## How it showed

`up --replicas 2` was refused because an input named replica 2, and every later `up` then failed.

## Cause

The file was replaced first, and loaded afterwards.

## Fix

A draft is loaded first, with its rules, and replaces the file only if it passes.

## Test

`test_a_refused_up_changes_nothing` in tests/cluster/test_kept_files_slow.py.

## Cost

None.
