# 8210. In Python, `read([])` is an error

Status: fixed

## Found by

Use of release 0.9.2 as its users would, by a model.

## How it showed

C++ gives the freshness for a read of no keys.

## Cause

`/v1/totals` refused an empty `keys=`.

## Fix

It takes one. A call with no `keys` at all is still refused.

## Test

`test_python_follows_a_variable_over_a_restore` in `tests/cluster/test_thin_clients.py`.

## Cost

None that was measured.
