# 1508. A thousand probes at once can make a node seem stuck

Status: fixed

## Found by

A test, on a starved machine.

## How it showed

After 1,100 calls of `/healthz`, that and `/metrics` gave 503, once.

## Cause

By reading: each call woke all that were waiting for the next report, and the thread that makes it needs the same lock.

## Fix

Only the first call that wants a new report wakes anyone.

## Test

`test_connections_with_no_token_lock_nobody_out` in `tests/cluster/test_http.py`, which showed it. It fails without the fix only on starved cores.

## Cost

None.
