# 111. A witness keeps nothing, and nothing is said

Status: fixed

## Found by

A check of release 0.4.0, run by a model.

## How it showed

Behind a path that dropped large datagrams, or with its folder emptied, a witness kept nothing. With all three emptied, a restart gave a fresh 0.

## Cause

A witness reported only full buffers, and writing and syncing a deleted file succeeds.

## Fix

`status` names a witness that has lacked updates for two seconds. One whose files are gone gives no receipts until it has written them again. See [witness-memory](../witness-memory.md).

## Test

- `Witness.OneBehindAPathThatDropsLargeDatagramsSaysThatItLags` in `tests/sim/witness_test.cpp`
- `Witness.OneWhoseFilesAreGoneGivesNoReceiptUntilItHasWrittenThemAgain` in `tests/sim/witness_test.cpp`

The finder's scripts were run on 0.5.0 before its later fixes, on a loaded machine. Both scripts passed.

## Cost

None was recorded.
