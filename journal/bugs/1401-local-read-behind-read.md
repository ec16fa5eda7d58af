# 1401. With sums, `read_local` can be behind an earlier `read`

Status: open

## Found by

A review of the answers' order against P2.

## How it showed

A `source=local` read just after an ordinary one gave a lower total in 20 of 20 rounds. That breaks P2.

## Cause

`read` may be answered by an aggregator, while the replica's own totals wait for the next rollup.

## Fix

None yet. Refusing a local read only while it is behind for the keys asked is left to try.

## Test

None in the repository.

## Cost

None.

## Tried

Two remedies were weighed and not built. Waiting for the next rollup would break the promise that `read_local` never waits. An overlay for each key would tear updates.
