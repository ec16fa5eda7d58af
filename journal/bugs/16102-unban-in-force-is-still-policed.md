# 16102. An unban that is in force does not stop policing

Status: fixed

## Found by

A model that checked every promise of 0.13.0 under faults.

## How it showed

With two witnesses down, an unban was answered as in force and was listed, but two thirds of the host's packets were still dropped.

## Cause

An ingress read exemptions only from the witnesses, while an order takes effect at the actors.

## Fix

An ingress also asks one actor every half second, and merges the answer with what it has. See [Exemptions at an ingress](../exemptions-at-an-ingress.md).

## Test

`test_policing_begins_and_an_unban_ends_it_with_no_witness` in `tests/cluster/test_policing.py`.
