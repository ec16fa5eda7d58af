# 12908. A dry run's own limits drop inside a policing group

Status: fixed

## Found by

[An outside check](../runs/outside-check-policing.md), run by a model.

## How it showed

A group with `dry_run = true` set a limit on UDP, inside a wider group that polices. That limit dropped four fifths of the traffic.

## Cause

Only the group that chose the response decided whether it was a dry run.

## Fix

The limits that a group sets follow its `dry_run`.

## Test

`AGroupsOwnLimitsAreADryRunWhoeverChoosesToPoliceThem` in `tests/unit/service/drop_book_test.cpp`. The finder's script then lost nothing.
