# 9151. A leader that gives way drops JSON lines, or says that it has

Status: fixed

## Found by

Ordinary use of release 0.9.2, by a model.

## How it showed

After a starved run, two actors said that JSON lines to an ordinary file "could not be written in time, and are lost".

## Cause

Read in the code. A leader notes the lines of bans that come and go before it can write them. On starved cores the lead changes often, and a leader that gave way threw those notes away and counted them as lost.
They were lost if nobody else had seen the ban, and the report was false if the next leader had written them.

## Fix

Each noted line has the id that any actor would give it, and is dropped once the board has that id. A leader that has given way still writes the rest.

## Test

`ALeaderThatHasGivenWayStillLogsWhatCameAndWentUnderIt` and `LinesThatAnotherLeaderHasWrittenAreNeitherRepeatedNorCalledLost` in tests/unit/act/notifications_test.cpp. The starved run itself was not repeated.
