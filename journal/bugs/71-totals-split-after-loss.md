# 71. Totals split for good when the only holder of lost updates is cut off

Status: fixed

## Found by

A check of release 0.4.0, run by a model.

## How it showed

After two folders were lost, two replicas answered 550 as fresh and the holder 150, where the total was 700.

## Cause

Saving resumed without the holder. Once the bodies were dropped, neither side could take the other's snapshot.

## Fix

Nothing is saved until every replica has answered and the witnesses have fetched what it published, or an operator runs `accept-loss`. See [two-lost-disks](../two-lost-disks.md).

## Test

- `TwoFoldersEmptied.NothingIsSavedWhileTheOnlyHolderIsCutOffAndAllComesBackWithIt` in `tests/unit/library/lost_folders_test.cpp`
- `TwoFoldersEmptied.AcceptingTheLossKeepsWhatARunningNodeStillHas` in `tests/unit/library/lost_folders_test.cpp`

The finder's script was run on 0.5.0 before its later fixes, on a loaded machine. It was not judged, because it deletes replicas' folders, which the spool no longer creates. With that step mended it stopped at its next one, which demands that the nodes become ready while the holder is cut off. The fix refuses exactly that, so the tests above replace it.

## Cost

One folder beside two empty ones no longer starts by itself in a stopped cluster.
