# 2214. A near publisher sends its backlog at the pace of a far one

Status: fixed

## Found by

The simulator, in seeds 85103652, 91010512 and 91010671 of d6213e9.

## How it showed

A second after an outage, a publisher's calls were still not all saved.

## Cause

A far publisher that a loss has stalled falls to one frame a tick. Distance was judged by the time that saving takes, which is also long after an outage, and unknown in a new life.

## Fix

The round trip to the switch must be long too.

## Test

`Stalls.ANearPublisherSendsItsBacklogAgainAtItsUsualPace` in `tests/sim/known_findings_test.cpp`. Its backlog is saved in 263 ms, and was in 763 ms.

## Cost

None.
