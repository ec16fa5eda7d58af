# 1336. With most actors away, an unban of all keeps a later flood from being banned

Status: open

## Found by

The outside check of the fixes to bans and sFlow, run by a model.

## How it showed

One of two actors was dead, and an ingress was down. `unban --all` was confirmed. A flood on a host that had never been banned began 1 s after the ingress returned, and was not banned in 20 s, in 3 runs of 3. Release 0.5.1 banned it.

## Cause

It came with the fix of [1313](1313-actor-back-from-cut-undoes-unban.md). An actor that hears no majority takes any unban from its blind spell for one of this flood, though here it took the order itself.

## Fix

None has been tried.

## Test

The case `sweep_during_restart` of `tests/open/cases/unbans_misplaced.py` is expected to fail.
