# 2220. A detour through a dead switch takes receipts from other publishers

Status: fixed

## Found by

The simulator, in seed 2191, when other fixes changed its draws.

## How it showed

A replica got no acknowledgment for 100 ms while one switch was mute.

## Cause

The fix of [bug 2215](2215-detours-add-receipts.md) sends some receipts through the detour alone. For a publisher that skips ticks, that could be several in a row, its repeats included.

## Fix

No two in a row take the detour, and a direct one follows by the next repeat.

## Test

`BackingOff.AnothersDetourThatIsDeadKeepsNoReceiptFromAPublisher`. The longest wait is 30 ms, and was 100 ms.

## Cost

A few more receipts for publishers that skip ticks.
