# 815. Renumbering gives a new prefix a retired one's total

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

After a restore from before 0.3.0 reused a key, the renumbering that `status` advises gave the new prefix the old one's total.

## Cause

A total below its origin was taken to have begun again from zero, so the origin was dropped, also for a key that was withheld.

## Fix

A withheld key keeps its origin, so nothing below it is moved, and a key that has passed it keeps its own part.

## Test

`Claiming.AReusedKeyWhoseTotalIsFromBeforeTheReuseIsWithheldAndHasNoOwnPart`. The original case passes.

## Cost

None.
