# 16505. A limit with 65 ports stops the policing of every later flood

Status: fixed

## Found by

A model that tested the responses of 0.13.0 with real frames.

## How it showed

One group policed UDP to 65 ports. Once that was flooded, neither it nor a later flood of another group was policed.

## Cause

The kernel searched a list port by port, so the writer refused one of over 64. A table that could not be written was cut off before its first bad rule. Over 32 rules for one address did the same.

## Fix

The kernel searches by halves, so a list may have every port, and a table has room for 262,144. A rule that still finds no room is left out alone. An address with over 32 rules keeps its strictest 32. `status` counts the others as before.

## Test

`KernelProgram.FindsEachPortOfTheLongestList` failed before the fix. `DropWriter.ARuleThatFindsNoRoomTakesNoLaterOneWithIt` was written after it.
