# 1212. With an ingress dead, the next flood passes for the unbanned one

Status: open

## Found by

The outside check of inputs and bans, run by a model.

## How it showed

An unbanned flood ended, and its ingress was killed. Another flood, 15 s later and through another ingress, was flagged and never banned, in 3 of 3 runs. `status` did not say so.

## Cause

This was read in the code, and not traced. Since the fix of [1148](1148-ingress-outage-undoes-unban.md), a case stays open while an ingress is unheard. The next alert joins it, and keeps its void wish alive.

## Fix

None has been tried yet.

## Test

`open.1212` in `tests/open`, which is expected to fail.
