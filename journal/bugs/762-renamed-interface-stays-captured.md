# 762. A renamed interface stayed captured

Status: fixed

## Found by

The outside check of actions, run by a model.

## How it showed

A new interface of the old name was never read, with `full`.

## Cause

Only an error of the capture counted as a loss.

## Fix

The source is lost once its name has another index, and is opened again.

## Test

`Interface.IsLostWhenAnotherTakesItsName`. The script that first showed it passes.

## Cost

None was measured or is expected.
