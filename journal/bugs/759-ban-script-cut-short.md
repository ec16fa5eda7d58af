# 759. A ban script that is cut short is never run again

Status: fixed

## Found by

The outside check of actions, run by a model.

## How it showed

A ban script died with its actor, or failed. `bans` listed the ban, and nothing enforced or reported it.

## Cause

A run that had started counted as done, and failures were kept only in memory.

## Fix

The outcome is on the board. A failed run is repeated with a back-off, and one whose end nobody saw is repeated after its timeout. The script's own
process writes the note that it has started, so a kill cannot fall between the two.

## Test

`ABanWhoseEndNobodySawIsRunAgainAfterItsTimeout` in `tests/unit/act/deeds_test.cpp`. The finder's script now passes.

## Cost

A script that did finish after its actor died is run a second time. `test_a_kill_around_the_start_of_a_script_neither_loses_nor_repeats_it` now sets a
long `timeout_ms`, so it checks that nothing is repeated before then.
