# 612. Under sFlow a group's limit was unprovable, with `full`

Status: fixed

## Found by

The outside check of inputs, run by a model.

## How it showed

Floods of three times a group's limit were missed while the state was `full`.

## Cause

`sparse_samples` judged only the default limit.

## Fix

It judges every rule, and names the first that samples cannot prove in time.

## Test

`Samples.ThatAreTooRareForAGroupAloneAreReportedByItsName`. In the script that first showed it, the state was `full` at 0 of 88 looks.

## Cost

None was measured or is expected.
