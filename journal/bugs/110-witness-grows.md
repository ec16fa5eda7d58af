# 110. A witness that cannot recover grows without bound

Status: fixed

## Found by

A check of release 0.4.0, run by a model.

## How it showed

A witness restarted while it could not reach another. At 10 MB a second it had 1,573 MiB after 160 s, and a folder as large.

## Cause

Only a recovered witness trims. Past its limit it refused the multicast, but fetched the whole stream as repairs.

## Fix

Past its limit it takes only what its present goal needs, and it logs no updates while it recovers. See [witness-memory](../witness-memory.md).

## Test

- `Witness.OneThatRestartsAndCannotReachAnotherStaysBounded` in `tests/sim/witness_test.cpp`

The finder's script was run on 0.5.0 before its later fixes, on a loaded machine. It was not judged at first, because a call was cut off. A second run passed, with a peak of 63 MiB against a healthy witness's 64.

## Cost

None was recorded.
