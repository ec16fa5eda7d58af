# 12907. A dry run bans its victim

Status: fixed

## Found by

[An outside check](../runs/outside-check-policing.md), run by a model.

## How it showed

A group had `dry_run = true` and `then = "blackhole"`. Nothing was dropped, but the host was banned.

## Cause

The dry run applied only to dropping.

## Fix

The rules are refused with both.

## Test

`RefusesWhatCannotWork` in `tests/unit/service/drop_book_test.cpp`. The finder's rules were then refused.
