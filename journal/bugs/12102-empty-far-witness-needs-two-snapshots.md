# 12102. A far witness with an empty disk took two snapshots, and 5 to 6 s

Status: fixed

## Found by

A shortened `world-faults`, which allows 4 s.

## Cause

The pull began with 64 pages in a round trip of 86 ms, and took 1.7 s. Before that, the witness's heap grew by 12 MB a second for 0.6 s, most likely because each step waited for the thread that fills the ring's memory.
Meanwhile the stream overflowed the room for early updates, so a second snapshot was needed.

## Fix

Between regions, a pull begins at half the rate at which early updates have come. A witness's first thread allocates from the real-time heap.
With both, the witness was ready after 2.2 and 3.3 s, with one snapshot. About 1 s of that is the start of the process.

## Test

`RegionRules.AnEmptyWitnessPullsItsSnapshotAtHalfThePaceOfTheStreamFromTheStart`.
