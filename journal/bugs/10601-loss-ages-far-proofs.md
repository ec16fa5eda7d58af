# 10601. On lossy long paths, an answer's age can be two round trips more than light needs

Status: open

## Found by

A new test of reads on a map, written by a model.

## How it showed

Kind: time. With the witnesses 74 to 153 ms apart and no loss, a read's proved age is within the round trip to its witness, that one's to the next, and 40 ms.
At 0.1% loss with 11 replicas, a tenth of the answers were over 58 ms beyond those round trips, and the worst 158 ms. An answer's age has since become up to 20 ms less. None was wrong.
With more updates a witness lacks one more of the time, so the whole load is likely to be worse.

## Cause

Read, not traced. A proof needs all that another witness's disk has, and a lost update takes a round trip to fetch.

## Fix

None. Updates would need spares on long paths, as rollups have. Meanwhile a caller that needs nearly every answer fresh should allow three round trips between the witnesses.

## Test

`MapReads.GoToTheNearestWitnessOnceAndProveWhatLightAllows` holds the age to its bound only without loss.
