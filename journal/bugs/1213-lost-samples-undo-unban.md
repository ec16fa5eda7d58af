# 1213. Five seconds of lost sFlow undo an unban

Status: open

## Found by

The outside check of inputs and bans, run by a model.

## How it showed

The same flood was banned again when its samples returned, in 2 of 2 runs, though the replica had reported `sflow_silent`. Once, a pause of the replica that took a flood by `publish` did the same.

## Cause

This was read in the code, and not traced. `Canvass::laggard` calls an ingress heard whenever it answers, even while its input is silent. The gap is then taken for a lull.

## Fix

None has been tried yet.

## Test

`open.1213` in `tests/open`, which is expected to fail.
