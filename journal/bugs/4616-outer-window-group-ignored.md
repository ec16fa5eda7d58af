# 4616. A group's long window is ignored for members that a narrower group gives a limit

Status: fixed

## Found by

The outside check of flags, run by a model on release 0.9.0, with the script `flags/outer_window_group_ignored.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Give a /16 only `window_ms = 2000`, and a /24 inside it only `pps`. Send three times the limit for 100 ms.

The burst should pass, at 1,500 pps over the window. It is flagged at 30,000 pps. It showed in 2 of 2 runs.

## Cause

`Group::sets` in src/detector/policy/groups.cpp lets every group with a limit decide the window, even if it names none. It does not do that for the hold. This was read in the code.

## Fix

[An address's terms come from one place](../terms-by-address.md). Only groups that set no limit give windows and holds. A limit keeps one that its own group names, unless the giver's prefix is longer. An older test expected the default window in this very case, and now expects the group's.

## Test

`BanRules.RandomGroupsGiveEachAddressWhatTheManualSays`.

## Cost

None.
