# 116. A variable that is added to a cluster with totals stops every witness

Status: open

## Found by

A check of release 0.4.0, run by a model.

## How it showed

`check` calls the file valid, and the witnesses then refuse their folders.

## Cause

A folder holds a digest of all variables, and `check` does not compare it.

## Fix

None yet. Put the old variables back, and the folders open again.

## Test

None yet.
