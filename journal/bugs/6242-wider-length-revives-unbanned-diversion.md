# 6242. A wider announced length brings back a flood's diversion that was unbanned

Status: fixed

## Found by

The outside check of stored proofs, run by a model.

## How it showed

Its kind is "wrong". After an unban, the next ban needs new traffic (U3). A short flood gets a /24 diverted. Unban the /24, and apply a length of 23.

Expected no ban. The /23 was diverted, in 1 of 1 runs. Release 0.9.0 has it too, in 1 of 1. The control was not run.

## Cause

`ExemptionEnds::for_wish` counts only exemptions that hold all of the present diversion.

## Fix

An exemption records that it lifted a diversion. A wider diversion is divided at its edges, so only the flooded parts beside it are announced. See [lifts](../replaced/lifted-for-good.md).

## Test

`ChangedRules.AWiderLengthCoversNoDiversionThatWasUnbanned` failed before the fix. The first case is tests/open/cases/proofs/wider_length_revives_unbanned_diversion.py (in commit 869ac3d8).

## Cost

An exemption that 0.9.1 stored lacks that record.
