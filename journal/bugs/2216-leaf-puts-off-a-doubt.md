# 2216. A leaf takes 100 ms to doubt a switch that it has lost

Status: fixed

## Found by

The simulator, in seed 82303040 of ad51e81.

## How it showed

A replica got no acknowledgment for over 100 ms after its leaf had lost one switch.

## Cause

Doubts that come in a run are put off for ever longer, up to 100 ms. Idle ones just before the fault had used that up.

## Fix

A leaf puts a doubt off for at most 25 ms.

## Test

`Doubts.ThoseThatWereIdleDelayNoAcknowledgmentWhenALeafLosesASwitch` in `tests/sim/known_findings_test.cpp`.

## Cost

In trouble a leaf may send each switch 40 Hellos a second.
