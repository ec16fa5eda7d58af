# 6231. Once `apply` has brought one token back, a reload brings back any other that was revoked before

Status: fixed

## Found by

The outside check of the fixes to configuration and access, run by a model.

## How it showed

Its kind is "security". Only an `apply` that names a revoked token in its output brings it back (docs/access.md).

Revoke two tokens, and bring one back by `apply`. Put the other's table into the file, as a bad merge would. Copy the folder, and reload.

The other should stay out. All 8 nodes took it, and `reload` exited with 0. It showed in 2 of 2 runs, and not with the trigger left out.

Release 0.9.0 has it too. It is a gap in the fix for 4308.

## Cause

`Tokens::set` leaves a revoked token at its old epoch while later revisions omit it, so any file of the new epoch revives it.

## Fix

A revoked token's epoch rises with each text that omits it.

## Test

`test_bringing_one_token_back_unlocks_no_other` in tests/cluster/test_revoked_tokens.py.

## Cost

None.
