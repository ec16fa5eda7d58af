# 613. sFlow beside capture hid floods far above the sure rate

Status: fixed

## Found by

The outside check of inputs, run by a model.

## How it showed

Exactly counted floods at a replica that also took sFlow were missed, at nine times the stated sure rate.

## Cause

A tick has one sampling figure, which even unmatched samples set. The sure rate used the size of the records, and the proof that figure.

## Fix

Only samples that are counted set the figure, and the sure rate follows the figure that the proof uses. So the sure rate is true.

Where one replica has both capture and sFlow of tracked traffic, its exact counts are still judged as samples, and `status` gives the higher rate. That was later mended as [16105](16105-router-hides-captured-floods.md).

## Test

`Samples.ThatShareATickWithExactCountsSetTheSureRateByTheirOwnSize`. The script that first showed it passes only because it finds no low sure rate to test.

## Cost

None was measured or is expected.
