# 12906. One rule that cannot fit keeps all later rules out

Status: fixed

## Found by

[An outside check](../runs/outside-check-policing.md), run by a model.

## How it showed

A flooded /8 had 40,000 separate tracked prefixes inside it. A later flood on one host then passed almost whole. `status` did say so.

## Cause

The table keeps the oldest rules that fit, and the oldest never did.

## Fix

A subject with over 16,384 parts is not policed, and `status` names it.

## Test

`APrefixWithTooManyHolesLeavesTheOthersTheirRoom` in `tests/unit/service/drop_book_test.cpp`. In the finder's script the host was then held.
