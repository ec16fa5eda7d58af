# 303. A replica on a narrow link fetches whole rollups for ever

Status: fixed

## Found by

The outside check of sums, run by a model.

## How it showed

At 20 Mbit/s with 2 million prefixes, it was on its fourth whole rollup after 48 s.

## Cause

The rollups that follow a whole one were dropped before it had arrived.

## Fix

Since 0.5.0 they are kept and fetched while the whole one crosses.

## Test

The finder's script. No test was added for it.

## Cost

Memory for rollups of up to six times the whole one's size.
