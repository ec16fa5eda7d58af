# 610. A capture with two clocks played at once

Status: fixed

## Found by

The outside check of inputs, run by a model.

## How it showed

Ten seconds of frames from two ports, whose clocks were 1 s apart, played in half a second and alerted.

## Cause

Neither the step back nor the step forward added any time.

## Fix

From the second return on, the first clock's own advance counts.

## Test

`Replay.TwoClocksThatAlternateKeepThePace`. The script that first showed it passes.

## Cost

None was measured or is expected.

## Tried

Counting the advance from the first return on moved a frame in `Replay.AStrayStampMakesNoSilence`.
