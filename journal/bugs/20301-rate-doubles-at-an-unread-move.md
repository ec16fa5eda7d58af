# 20301. A rate can double for a moment when a router is given to a replica that has never read the table of owners

Status: open

## Found by

`SeededOwners.UnderFaultsEachPacketOfSeveralProbesCountsOnceOrIsReported`, at seed 508 of 600. It was not shown on real processes.

## How it showed

A replica had had no answer from the first shard's witnesses since its start. It got a revision that gave it a router, and signalled that at once. The old holder got the revision 1.1 s later, and signalled the same packets until then. No total was wrong.

## Cause

A replica that knows nothing of the table goes by the declaration. The old holder tells of itself in the fast lane only once it has the revision, and its own grant is being renewed meanwhile.

## Fix

None yet. The replica could wait 2 s after such a revision, as a standby does. That would also delay a true owner that starts with an old revision during an outage, and was not tried.

## Test

    TALLYCAST_OWNER_SEEDS=509 service_test --gtest_filter=SeededOwners.UnderFaultsEachPacketOfSeveral*
