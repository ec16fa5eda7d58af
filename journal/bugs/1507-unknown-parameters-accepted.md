# 1507. Three calls accept unknown parameters

Status: fixed

## Found by

A reading of the code, by a model.

## How it showed

`/v1/status`, `/v1/cluster` and `/v1/reload` ignored any parameter, though the manual gives 400.

## Cause

They did not look.

## Fix

They refuse as the other calls do.

## Test

`test_an_unknown_parameter_is_refused` in `tests/cluster/test_http.py`.

## Cost

None.
