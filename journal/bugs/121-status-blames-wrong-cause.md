# 121. `status` and the probes blamed the wrong cause

Status: fixed

## Found by

The list of inputs that failed on release 0.4.0.

## How it showed

A witness whose disk hung said that healthy switches and witnesses did not answer. A replica whose log was a full pipe gave 503 on
`/healthz`. While a library's cluster changed its key, the commands blamed an API token.

## Cause

The witness stops listening once its backlog is full. The thread that takes a node's reports also wrote its log. A library's token
is derived from the signing key alone.

## Fix

Such a witness reports only its disk. The log has a thread of its own, for which others wait a second, once. Commands sign their
calls to a library's cluster, whose nodes take either key.

## Test

`StalledDisk` in tests/sim, `test_a_stalled_log_stops_no_probe_and_a_failed_write_ends_no_log` in tests/cluster/test_guards.py,
and tests/cluster/test_library_cluster.py.

## Cost

None.
