# 401. A partial subscriber names nobody while it waits behind a hole

Status: fixed

## Found by

The outside check of histories, run by a model.

## How it showed

For over a second it answered fresh, with both lists empty, though two publishers' counts were stuck behind a hole.

## Cause

Each manifest counted as word from its publisher, whether or not the stream moved. An update that was passed over also lost its flag for held counts.

## Fix

A manifest counts only when an update is passed over, and carries that flag. A snapshot hides the flag too, so a publisher whose stream it advances counts as silent until its next update. The age behind a hole is bug 203.

## Test

The `Word` tests in `tests/unit/sync/follower_test.cpp`.

## Cost

A manifest has one more byte. After a snapshot, answers can be stale for one more heartbeat.
