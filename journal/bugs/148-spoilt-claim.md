# 148. Two diverged change files can spoil a key's claim

Status: open

## Found by

A reading of the project's records, by a model.

## How it showed

A node that is held up for 700 ms between its last look and its claim, and then dies, leaves a record with claims for two prefixes. No
change file is then accepted by a starting replica.

## Cause

Records are sums, so they do not show which claim came first.

## Fix

None. The way out is `renumber --trust-change-file`.

## Test

`Claiming.TheLateClaimOfANodeThatDiedLeavesTheKeyUsable` shows it, and is expected to fail.

## Tried

A replica's note that it once confirmed the key would tell the winner. But after a loss of the witnesses' data the same note could overrule
a rightful later claim, and give one prefix's counts to another. A safe fix needs a record that keeps its first writer.
