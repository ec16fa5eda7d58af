# 1039. A replica that shared one port's samples dropped all of that router's

Status: fixed

## Found by

The outside check of clients and inputs in 0.5.0, run by a model.

## How it showed

A flood through another port was not counted, with `full`.

## Cause

A replica stood back from a whole exporter.

## Fix

Prints are kept, and samples left to a holder, for each port.

## Test

`SflowExport.LeavesToAHolderOnlyThePortThatItHolds`. The script that first showed it passes.

## Cost

A call to an actor carries eight prints for each port, not each exporter.
