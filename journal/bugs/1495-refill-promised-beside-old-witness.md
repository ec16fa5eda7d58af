# 1495. `status` promised a refill while a witness was of the release before

Status: fixed

## Found by

The outside check of the refill, run by a model.

## How it showed

One of the three emptied witnesses ran 0.6.0. `status` promised the refill, and the totals were then zero, in 3 runs of 3. No release had this.

## Cause

A refill needs all three to agree, and the old one gives up by itself after 2 s.

## Fix

A witness promises it only while both others tell it what they hear.

## Test

None in the project, since it needs an earlier release. The finder's script was rerun.

## Cost

None.

## Tried

Nothing else.
