# 136. Unsigned stamps let someone on the path pass a late answer as fresh

Status: fixed

## Found by

A reading of the project's records.

## How it showed

It was read in the code. A witness believed any stamp that the switch's clock could have reached since its last Hello left. Whoever held that Hello up could forge a later time, and delay the receipts by as much.

## Cause

The bound on a stamp was the most that the clock could show. The proof needs the least.

## Fix

A witness takes a stamp's time only up to that of a signed Welcome, plus the time since that came, less the drift. So no forged stamp makes an answer fresh.

The rest breaks no promise, since the [threat model](../../docs/deploy.md#threat-model) has always allowed it, and it has no fix in this design. A switch's pipeline has no key, so the epoch and sequence in an acknowledgment can be altered on the path, though what is saved cannot. Whoever is on the path can also cause staleness, by dropping datagrams.

## Test

`AForgedStampNeverPutsItAheadOfTheSwitch` in `tests/unit/sync/follower_test.cpp`.

## Cost

While a switch's clock is slewed fast, answers look older by what it has gained since the last Welcome.
