# 9404. A record stays active after its prefix is allowed

Status: fixed

## Found by

The same run as bug 9403.

## Cause

A record follows the samples, and went on holding them against the old limit.

## Fix

An allowed prefix's records have no limit, and so end.

## Test

`test_an_attack_ends_when_its_prefix_is_allowed` failed before.
