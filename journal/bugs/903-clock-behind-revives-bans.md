# 903. An actor whose clock is behind revives old bans

Status: fixed

## Found by

The outside check under stress, run by a model.

## How it showed

An actor died during a ban, and started with its wall clock an hour behind. Three addresses were banned again with no traffic.

## Cause

Lines from the future were taken as just written.

## Fix

Lines are dated by the steady clock and name their boot. Wishes from another boot are dropped, since the wall clock may be wrong by any amount.

## Test

`AWallClockThatWasSetBackProlongsNoBan` in `tests/unit/act/storage_test.cpp`, which replaces a test that allowed the revival. The finder's script now
passes.

## Cost

If every actor's host reboots, bans that only linger end. Floods that go on are proved again.
