# 1085. An actor that missed a reload briefly lifts the bans made while it was away

Status: open

## Found by

The outside check of the fixes to bans, run by a model.

## How it showed

After a pause, the unban script ran for up to ten bans by hand, which both sets of rules allow. They were back within 4 s.

## Cause

By reading: an actor with other rules sends the bans that it upholds, and one that it has not heard of passes for one that it forbids.

## Fix

None yet. It should send what it forbids. The rule came with the fix of [711](711-old-rules-erase-ban.md), which lost bans for good, and so stays.

## Test

Its script in tests/open.
