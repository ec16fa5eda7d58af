# 1357. A restore by the new guide on release 0.5.1 stopped the next rolling upgrade

Status: fixed

## Found by

The outside check of the fixes to restoring and founding, run by a model.

## How it showed

The guide's `restore` ran on hosts with 0.5.1. At a later rolling upgrade the first witness exited, saying that its folder belongs to another cluster. Nothing is lost.

## Cause

Release 0.5.1 leaves the file `restored` in place, and the next acts on it at its first start, however long the cluster has run since.

## Fix

The guide's `restore` deletes the files once the cluster is healthy. For files that the guide of 0.6.0 has left, the changelog has an upgrade step.

## Test

`test_a_restore_keeps_the_folders_in_place_and_leaves_no_mark_for_a_later_release`. It takes the place of an expected failure that wrote the files by hand under running witnesses, which would still fail.

## Cost

None.

## Tried

Nothing else.
