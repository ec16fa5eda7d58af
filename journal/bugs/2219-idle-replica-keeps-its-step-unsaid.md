# 2219. An idle replica keeps its step to a new keeper unsaid

Status: fixed

## Found by

The simulator, when other fixes changed the draws of a script.

## How it showed

Traffic at 0.9 of the limit was flagged, while one deaf replica still followed an old keeper whose time was 15 ms off.

## Cause

A meter learns the size of such a step from the first signal under the new keeper. A replica states its step for 100 ms, and an idle one signals only every 100 ms, so its next signal could come too late.

## Fix

A replica signals at the first tick under a new keeper, if it has an error to state.

## Test

`Signals.OfAnIdleReplicaStateAStepToANewKeeperAtOnce`. `AReplicaThatIsLateToFollowANewKeeperRaisesNoFlag` shows the flag, but only by chance. Of 160 draws, 1 failed on d6213e9 and 3 just before the fix, and none with it.

## Cost

One more signal for each change of keeper.
