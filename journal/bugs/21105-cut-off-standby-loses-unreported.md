# 21105. A standby that is cut off during its owner's clean stop drops the router's traffic, and reports none of it

Status: fixed

## Found by

A model as tester of the fix of [4427](4427-stop-without-witnesses-keeps-exporter.md), on 7612ecf4. Its kind is "loss", it breaks the promise that a move reports what it left out, and it needs one fault. In release 0.13.0 the standby never takes the router, which is worse.

## How it showed

The standby heard the router throughout, but got nothing from the witnesses and switches for 12 s. The owner was stopped then, and exited with 0. The standby took the router once the cut had healed.
Of 2,104 packets 707 were in no total, and `traffic_left_out_packets` was 0. It showed in 2 of 2 runs. A standby that was paused for as long lost nothing.

## Cause

A standby keeps its backlog only after it has itself stood still, in `ExporterGates::note_running`. One that runs with no answer from the witnesses stays in `kOthers`, and drops what comes. When it takes the vacant router, nothing looks at the time since the cut.

## Fix

A standby also keeps what comes once the witnesses have not answered it for 2 s. An owner that stops waits 5 s for its standby before it makes its cut alone, so the cut falls among the kept datagrams, and nothing is lost. The cost is that a standby holds counts through an outage of the witnesses, in the same bounded room as an owner.

## Test

`AStandbyThatIsCutOffThroughTheStopLosesNothing`. The first script passes.
