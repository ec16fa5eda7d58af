# 807. A backup from before an earlier restore hangs a witness, and then the others

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

The witness was never ready, `status` blamed the network, and the next restart of another stopped all saving.

## Cause

The two histories have one identity, and each has dropped what the other lacks, so every snapshot was refused in silence.

## Fix

A starting witness exits and names its folder once it has refused a snapshot of each other witness, and each had also let go of updates that it lacks. The rule for dropping bodies makes that impossible within one history. The two that agree never meet the test, and go on once the third has an empty folder.

While either side still had its bodies, the histories merged, which was [bug 1192](1192-abandoned-history-merges.md). Its check comes earlier. This one stays for a fork that the 64 streams of that check do not show.

## Test

`ABackupFromBeforeAnEarlierRestoreIsRefusedAndTheOthersGoOn` in `tests/unit/library/cluster_past_test.cpp`.

## Cost

None.
