# 153. Keys that 0.3.0 reused can show wrong totals after a loss

Status: fixed

## Found by

A reading of the project's records, by a model.

## How it showed

A loss of part of a shard's history could leave an origin dropped wrongly, so that a prefix showed the total of the key's former one.

## Cause

Any lost claim was taken to mean that shard 0 had begun again from nothing.

## Fix

If some records are left, the keys are withheld until a renumbering, which keeps what lies above each origin.

If none is, the shard was wiped, or is a backup from before the first added prefix. A replica that finds the reused keys at zero now saves a mark before it counts for them, and later ones go by that.
Release 0.4.0 left no mark, but a total that no such backup could hold shows the same. Otherwise nobody can tell whose the totals are. The keys are then withheld, and `renumber` refuses with the cause unless given `--trust-change-file`.

Counts that 0.3.0 itself gave to the wrong prefix cannot be told from the right ones.

## Test

The four tests of reused keys in `tests/unit/ingest/key_claims_test.cpp`, above all `ABackupFromBeforeAnyClaimGivesAReusedKeyNoTotal`.

## Cost

A cluster that was wiped under 0.4.0, and has counted less on each reused key than its former prefix had, has those keys withheld. Renumbering it with 0.4.0 first avoids that.
After a wipe, a replica that does not take all the reused keys withholds them if it starts before any that does.
