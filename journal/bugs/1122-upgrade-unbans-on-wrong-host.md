# 1122. After an upgrade the unban script runs on the wrong host

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

Under 0.4.0 or 0.3.0 the second actor ran a ban script while the first restarted. After the upgrade the first ran the unban, so what the script had
done on the second host stayed.

## Cause

Those releases did not mark the host that holds a ban, and the leader lifts a ban that nobody holds.

## Fix

A ban of 0.4.0 is held by the host of its last run. One of 0.3.0 is held by the actor whose keys in the backup have it.

## Test

`TheHostThatBannedUnderRelease040Unbans` in `tests/unit/act/orders_test.cpp`, and `ABanOfRelease020IsStillRead` in `storage_test.cpp`. The finder's
script passes for both releases.

## Cost

None.
