# 21105. A standby that is cut off during its owner's clean stop drops the router's traffic, and reports none of it

Status: open

## Found by

A model as tester of the fix of [4427](4427-stop-without-witnesses-keeps-exporter.md), on 7612ecf4. Its kind is "loss", it breaks the promise that a move reports what it left out, and it needs one fault. In release 0.13.0 the standby never takes the router, which is worse.

## How it showed

The standby heard the router throughout, but got nothing from the witnesses and switches for 12 s. The owner was stopped then, and exited with 0. The standby took the router once the cut had healed.
Of 2,104 packets 707 were in no total, and `traffic_left_out_packets` was 0. It showed in 2 of 2 runs. A standby that was paused for as long lost nothing.

## Cause

A standby keeps its backlog only after it has itself stood still, in `ExporterGates::note_running`. One that runs with no answer from the witnesses stays in `kOthers`, and drops what comes. When it takes the vacant router, nothing looks at the time since the cut.

## Fix

None. A standby could also begin to keep datagrams when the witnesses have not answered for a second or two.

## Test

`tests/open/cases/moves/cut_off_standby_loses.py` is expected to fail.
