# 142. Totals take over a second to converge after heavy loss

Status: partly fixed

## Found by

A reading of the project's records, by a model.

## How it showed

`heavy-loss` took 1.8 s on 0.4.0, and 0.6 to 1.2 s on the first 0.5.0.

## Cause

Lost pages of rollups are fetched one round trip after another.

## Fix

It has not been measured since the later fixes to rollups.

## Test

The scenario, which is not in CI.
