# 1298. An adder's marks of 200 ms hid floods under a false sure rate

Status: fixed

## Found by

The outside check of clients and connectors, run by a model.

## How it showed

An adder marked true spans of 200 ms. Short floods of five times the limit were missed, and the sure rate stayed at 1.15.

## Cause

It is that of [1274](1274-spans-thin-floods-unreported.md): only the counts of an adder with no marks were reported as spread.

## Fix

The fix of 1274 covers marks too, unless they are of samples, whose batches are reported already.

## Test

`Dates.AMarkThatThinsShortFloodsIsReported` fails without the fix. The finder's script passes.

## Cost

Nothing beyond that of those fixes.
