# 4427. A clean stop during a short stall of the witnesses exits with 0, and keeps the exporter

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/stop_without_witnesses_keeps_exporter.py`.
Its kind is "loss", and it needs one fault.

## How it showed

The owner gets SIGTERM while two witnesses are paused for 7 s. It waits, saves its counts and exits with 0.

The router should pass on, or the stop should fail. Nothing counts afterwards. `sflow_shared` is reported. It showed in 2 of 2 runs. In the last, 395 of 395 packets were lost.

## Cause

`ExporterOwners::stop` tries each cell once, gives up all the rest at the first failure, and ignores the result. Read in the code.

## Fix

A stop tries its releases until 10 s pass with no progress, and then fails.

## Test

`Releases.AreTriedUntilTheWitnessesAnswer` shows it. It failed when each cell was tried once. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.

## Again under declared owners

From 0.10.0 an owner waited 5 s for its standby to ask, and then ended the loan, kept the router and exited with 0. So a stall of the witnesses or of the standby brought the bug back, and a model found that in 0.13.0.

The owner now waits on while the witnesses stall, for 15 s in all, and 10 s more once its inputs have stopped. If nobody has asked by then, it leaves the router *vacant* with its cut. The standby takes a vacant router when it can, and so does the owner when it returns, with no force. A standby that has stood still keeps its backlog until the witnesses have said whose it is. A stop that could not tell the witnesses fails.

`Owners.AStandbyThatStallsThroughTheStopTakesTheRouterWhenItWakesAndNothingIsLost`, the test after it, and `test_a_standby_that_stands_still_through_the_stop_takes_the_router_when_it_wakes` in tests/cluster/test_owners.py show it.
