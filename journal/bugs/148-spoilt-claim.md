# 148. Two diverged change files can spoil a key's claim

Status: partly fixed

## Found by

A reading of the project's records, by a model.

## How it showed

A node that was held up for 700 ms between its last look and its claim, and then died, left a record with claims for two prefixes. No
change file was then accepted by a starting replica, though the key was in use.

## Cause

Records are sums, so they do not show which claim came first.

## Fix

A node now pledges first, in bits of the record that claims do not rely on, and claims only if all pledges then agree. That can hold for one prefix alone, and a late pledge changes nothing once there is a claim.
So a key that is in use is never spoilt.

A key that nobody has used yet can still be blocked. One node's pledge must be late as before, a rival's must be made before it lands, and both must die or give up before they look again. The way out is `renumber --trust-change-file`.

## Test

`Claiming.TheLateClaimOfANodeThatGaveUpLeavesTheKeyUsable` in `tests/unit/ingest/key_claims_test.cpp`.
`Claiming.ThePledgesOfTwoRivalsThatBothDiedLeaveTheKeyUsable` shows what remains, and is expected to fail.

## Cost

Adding a prefix takes one more acknowledgment. Claims are compared by 32 bits of the prefix's hash, and no longer by 64. Stored records keep their meaning.

## Tried

A replica's note that it once confirmed the key would tell the winner. But after a loss of the witnesses' data the same note could overrule
a rightful later claim. Overruling two pledges after a wait would need a further round, which can be blocked in the same way, and a record has no bits for one.
