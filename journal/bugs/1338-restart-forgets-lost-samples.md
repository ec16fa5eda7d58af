# 1338. An unbanned flood is banned again if its sFlow is lost and its ingress restarts meanwhile

Status: open

## Found by

The outside check of the fixes to bans and sFlow, run by a model.

## How it showed

The sFlow of an unbanned flood was lost. After 4 s its ingress was restarted, and 2 s later the sFlow returned. The victim was banned, in 3 runs of 3.

## Cause

It is a gap in the fix of [1213](1213-lost-samples-undo-unban.md). Only the ingress's memory knows since when datagrams were lost.

## Fix

None has been tried.

## Test

The case `samples_lost_over_restart` of `tests/open/cases/unbans_misplaced.py` is expected to fail.
