# 149. A forked or restored process repeats its nonces

Status: fixed

## Found by

A reading of the project's records, by a model.

## How it showed

It was read from the code.

## Cause

A copy of a process signs with the same key and counter as the original.

## Fix

The child of a `fork()` draws 64 random bits, which it adds to every nonce. A node is still of no use there, since its threads are gone.

A memory snapshot that is restored twice gives two copies of one life, which would break P1 under any signature. The promises [assume](../../docs/promises.md#assumptions) that this is not done.

## Test

`TheChildOfAForkSignsWithOtherNonces` in `tests/unit/wire/signer_test.cpp`. It has not been run on the old code.

## Cost

One addition for each frame that is signed.
