# 4617. A group's long window is ignored for limits on kinds and hosts

Status: fixed

## Found by

The outside check of flags, run by a model on release 0.9.0, with the script `flags/window_group_skips_host_limits.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Put `pps` for UDP in a `[[detect.limit]]`, and give a group only `window_ms = 2000`. Send a member three times the limit for 100 ms.

The burst should pass, as it does under a plain `pps`. It is flagged at 30,000 pps. It showed in 2 of 2 runs.

## Cause

`read_target_limits` in src/detector/config/target_fields.cpp applies a group's window and hold only to the limits in its own section. This was read in the code.

## Fix

[An address's terms come from one place](../terms-by-address.md). The same function gives windows and holds to all limits.

## Test

`BanRules.RandomGroupsGiveEachAddressWhatTheManualSays`.

## Cost

Each such window counts toward the 128 pairs of a rate and a window.
