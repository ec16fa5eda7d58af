# 16506. Removing a limit on a kind lets the whole flood through for two seconds

Status: fixed

## Found by

A model that tested the responses of 0.13.0 with real frames.

## How it showed

During a flood of UDP, `apply` removed the limit on UDP. The host's own limit then let all 200,000 pps pass for 1.9 s.

## Cause

The excess of any limit that had gone was subtracted for 2 s, in case it had only been renamed.

## Fix

It is subtracted only if the new rules have a limit for those addresses that could have taken the flood over. See [What a wider limit is held against](../wider-limits.md).

## Test

`DropBookTest.AHostIsHeldAsSoonAsTheLimitOnItsFloodsKindIsRemoved`.
