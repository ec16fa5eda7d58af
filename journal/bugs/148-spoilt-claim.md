# 148. Two diverged change files can spoil a key's claim

Status: fixed

## Found by

A reading of the project's records, by a model.

## How it showed

A node that was held up for 700 ms between its last look and its claim, and then died, left a record with claims for two prefixes. No
change file was then accepted by a starting replica, though the key was in use.

## Cause

Records are sums, so they do not show which claim came first.

## Fix

[The witnesses now assign keys](../witnesses-assign-keys.md). A key is given by one compare-and-set, so there are no claims to spoil. Before that, pledges had kept a key that was in use from being spoilt, but two rivals that both died could block an unused one.

## Test

`PrefixMaps.RivalsForOneKeyGetAKeyEach` and `AChangeWhoseAnswerIsLostIsMadeOnce` in `tests/unit/service/prefix_map_test.cpp`. `tests/unit/ingest/change_file_test.cpp` upgrades clusters with blocked and spoilt keys.

## Cost

None.

## Tried

A replica's note that it once confirmed the key would tell the winner. But after a loss of the witnesses' data the same note could overrule
a rightful later claim. Overruling two pledges after a wait would need a further round, which can be blocked in the same way, and a record has no bits for one.
