# 3036. A group's sum is missed, and an added prefix is banned for it

Status: fixed

## Found by

`tests/history/features.py`, on 87faea85. No release had it.

## How it showed

Carpets were neither flagged nor diverted. Once the keys had grown, an added address with no traffic was flagged and banned at a carpet's rate.

## Cause

Growth moved a sum's key in signals from just past the variable's keys to 2^26. Two of the three ways to make a record kept the old key.

## Fix

In a8711c22, every record gets its key in one place.

## Test

`features.py` floods sums while it uses up the spare keys.
