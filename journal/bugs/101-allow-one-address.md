# 101. One address of a tracked prefix cannot be allowed

Status: fixed

## Found by

A check of release 0.4.0, run by a model.

## How it showed

The manual's own example of `allow` was refused.

## Cause

A rule applied only to the tracked prefixes inside it, and was refused if there were none.

## Fix

`allow` and `alert_only` may name part of a tracked prefix. They decide bans, and a ban is about one address. See [rules-for-parts](../rules-for-parts.md).

## Test

- `Policies.PartOfATrackedPrefixCanBeAllowedOrOnlyFlagged` in `tests/unit/act/policy_test.cpp`

The case has no script of its own.

## Cost

Traffic to that address still counts towards its prefix's alert, which case 77 takes up.
