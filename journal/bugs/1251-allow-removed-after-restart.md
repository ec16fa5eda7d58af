# 1251. Removing an `allow` entry bans a finished flood if an actor has restarted

Status: open

## Found by

The outside check of upgrades, run by a model.

## How it showed

The ban returned 14 s after the last packet, for the rest of its linger. A dead actor had the same effect. It is what remains of [2406](2406-removed-allow-bans-again.md).

## Cause

This was read in the code, and not traced. The wish of a dead actor, or of an earlier run, is in no docket, so nobody withdraws it.

## Fix

None has been tried yet.

## Test

`open.1251` in `tests/open`, which is expected to fail.
