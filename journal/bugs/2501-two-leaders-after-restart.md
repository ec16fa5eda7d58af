# 2501. An actor that restarted quickly led beside the next, and a JSON line was repeated

Status: fixed

## Found by

`test_a_kill_in_the_middle_of_an_action_repeats_nothing`, in a run of CI.

## How it showed

The first actor was killed and started again at once. It and the second then wrote the same line, 30 to 50 ms apart. With twenty copies of the test on six cores, 3 of 80 runs repeated a line, and none of 80 on 0.5.1.

## Cause

It came with the fix of [1312](1312-replaced-actor-returns.md), and was never released. The first calls of a new run are answered as if to the last, so for a moment it took itself for replaced, and said that it would not lead.
The next actor took the lead on that word, just as the first found that it could.

## Fix

An actor that seems replaced stays willing. It cannot settle, so it does nothing all the same.

## Test

`Coordinator.AnActorThatRestartsQuicklyNeverLeadsBesideTheNext` fails without the fix.

## Cost

None was seen.

## Tried

Under that load, three more runs of the new code and three of 0.5.1 banned the flood a second time, and one of the new sent the router more than it should. Their nodes were starved for seconds. That was not traced, and the load was not repeated with the fix.
