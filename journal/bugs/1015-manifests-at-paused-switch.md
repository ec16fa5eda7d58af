# 1015. After a switch's pause, a partial subscriber takes dead publishers for live

Status: fixed

## Found by

An outside check of saving on 0.5.0, run by a model.

## How it showed

For 300 ms after the switches resumed, it answered fresh and named nobody, though most publishers had been dead for 2 s.

## Cause

A manifest was dated by its stamp alone, and one that lay in a switch's socket is stamped late.

## Fix

A manifest carries the end of its tick, and is dated by its publisher's clock too, as an update is.

## Test

`AManifestThatWaitedForItsStampIsAsOldAsItsTick` in `tests/unit/sync/follower_test.cpp`.

## Cost

A manifest has six more bytes.
