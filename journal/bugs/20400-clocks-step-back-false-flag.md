# 20400. When all clocks stepped back, moving traffic under the limit was flagged

Status: fixed

## Found by

A lead of the model that tested detection on 0.13.0, which was then shown in the simulator.

## How it showed

With regions, all hosts' clocks stepped back by about 0.25 s while they called themselves synchronised. Traffic at 0.89 times the limit, which moved between ingresses, was flagged.

## Cause

A node states a step as its error, so that meters thin its traffic until the others have followed. Most nodes first gave up their host's clock, which the switches' older samples contradicted. For a moment they had no time, and the next one passed for their first, with no step.
The tester's guess was that the step is stated too briefly. That alone did not mend the test.

## Fix

A step is measured from the last time that the node held. After a step back it is also stated for longer by its own length, since the others have dated that far ahead.

## Test

`ClocksThatAllStepBackRaiseNoFalseFlag` failed before, and the mutant `step_hidden_by_lapse` takes the first rule away. No test has been found that needs the second.
