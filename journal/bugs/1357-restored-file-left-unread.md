# 1357. A restore by the new guide on release 0.5.1 stops the next rolling upgrade

Status: open

## Found by

The outside check of the fixes to restoring and founding, run by a model.

## How it showed

The guide's `restore` ran on hosts with 0.5.1. At a later rolling upgrade the first witness exited, saying that its folder belongs to another cluster. Nothing is lost.

## Cause

Release 0.5.1 leaves the file `restored` in place, and the next acts on it at its first start, however long the cluster has run since.

## Fix

None. Deleting such files before the upgrade avoids it.

## Test

`tests/open/cases/restored_file_left_unread.py`, which is expected to fail. It writes the files under running witnesses, in place of running 0.5.1.

## Cost

None.

## Tried

Nothing, for lack of time.
