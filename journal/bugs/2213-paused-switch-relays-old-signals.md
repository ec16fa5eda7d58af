# 2213. A switch that was paused relays all its old signals

Status: fixed

## Found by

The simulator, in seed 82214024 of d6213e9.

## How it showed

A flood was missed 200 ms after both switches had been paused for 730 ms.

## Cause

The switches and leaves relayed every signal that had waited. A replica was still reading them after 250 ms, and the new ones were behind them.

## Fix

A switch or leaf drops a signal that has waited in its socket for over 300 ms. By then its ingress is reported as silent.

## Test

`PausedSwitches.PassOnNoSignalThatHasWaitedLong` in `tests/sim/known_findings_test.cpp`.

## Cost

A flood that ended 300 to 650 ms before all switches resumed is no longer flagged late.
