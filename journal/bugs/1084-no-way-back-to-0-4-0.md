# 1084. Going back to 0.4.0 by the changelog left the actors' replicas unready

Status: fixed

## Found by

The outside check of the fixes to bans, run by a model.

## How it showed

0.4.0 refused the file `bans`, which 0.5.0 had rewritten at version 2.

## Cause

The changelog had only the witnesses' folders copied.

## Fix

Its third step copies the cluster file and each actor's `bans` too.

## Test

None in the project, since it needs a build of 0.4.0. The control of the finder's script copies those files, and passes.
