# 1173. With every switch down, a distant replica that takes sums needs over 1 s to converge

Status: open

## Found by

The outside check of the core, run by a model.

## How it showed

Two replicas were 70 ms from the core, one way, with 1% loss. Publishing stopped and the switch was killed. Their own totals were
exact after 1.23 to 1.64 s, against 0.43 to 0.81 s with the switch alive. P3 allows 1 s. Nothing was wrong afterwards.

## Cause

Read, not traced. The waits add up: up to 400 ms until the cut, 150 ms until the sender gives up the multicast, up to 250 ms until
a poll announces the rollup, 550 ms since the last multicast before it is fetched, and then several round trips for its pages.

## Fix

None. The fix of 1172 shortens none of these waits.

## Test

None yet. A simulator script with one publisher of up to 300 entries a tick and no loss converged within 1 s, so it did not show the bug.

## Tried

No fix was tried, for lack of time.
