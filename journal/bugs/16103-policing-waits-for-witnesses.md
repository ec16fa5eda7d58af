# 16103. Policing cannot be turned on while the witnesses are down

Status: fixed

## Found by

A model that checked every promise of 0.13.0 under faults.

## How it showed

`apply --without-witnesses` added a policed limit and succeeded, and a flood of four times that limit passed whole.

## Cause

Nothing is dropped until the exemptions are known, and only the witnesses were asked for them.

## Fix

The orders of an actor that has caught up are enough to begin. See [Exemptions at an ingress](../exemptions-at-an-ingress.md).

## Test

`test_policing_begins_and_an_unban_ends_it_with_no_witness` in `tests/cluster/test_policing.py`.
