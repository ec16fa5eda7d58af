# 2406. Removing an entry of `allow` bans a prefix whose flood is over

Status: fixed

## Found by

A lead from an earlier round of checks, followed up by a model.

## How it showed

In a unit test alone. A victim was banned, allowed, and then no longer allowed. Its ban came back for the rest of the linger, with no flood.

## Cause

A conviction that the rules forbade was kept, and was judged anew at each reload.

## Fix

A reload drops the forbidden convictions whose floods are over. A flood that goes on is still banned at once.

[Bug 1251](1251-allow-removed-after-restart.md) was the same for the wishes of actors that were away.

## Test

`Docket.APrefixThatIsNoLongerAllowedIsBannedOnlyWhileItsFloodGoesOn` in `tests/unit/service/inquiry_test.cpp`.

## Cost

None.
