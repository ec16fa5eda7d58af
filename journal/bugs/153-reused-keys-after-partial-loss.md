# 153. Keys that 0.3.0 reused can show wrong totals after a loss

Status: partly fixed

## Found by

A reading of the project's records, by a model.

## How it showed

A loss of part of a shard's history could leave an origin dropped wrongly.

## Cause

Any lost claim was taken to mean that shard 0 had begun again from nothing.

## Fix

Origins are dropped only if every record is empty. After any other loss the keys are withheld until a renumbering, which keeps what lies
above each origin. Two cases remain. A backup from before the cluster's first added prefix looks the same as a wiped cluster that has
counted since, which 0.4.0 left no mark of. And counts that 0.3.0 gave to the wrong prefix cannot be told from the right ones.

## Test

`Claiming.AReusedKeyWhoseTotalIsFromBeforeTheReuseIsWithheldAndHasNoOwnPart`.
`Claiming.ABackupFromBeforeAnyClaimGivesAReusedKeyNoTotal` shows what remains, and is expected to fail.

## Cost

None.
