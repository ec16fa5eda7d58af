# 1504. An HTTP answer can take any time and any memory

Status: fixed

## Found by

A reading of the HTTP client, by a model.

## How it showed

A test's server that sent a byte every 20 ms held a call with a timeout of 0.5 s for as long as it liked. Headers and bodies of any size were read
before their signature was checked.

## Cause

The library's timeouts are for each read, and it has no limit on size.

## Fix

A call may take twice its timeout, and beyond that only what its bytes would need at 128 kbit/s. Headers may have 64 KiB, and a body 128 MiB, or 1 GiB
for a command. Nothing is unpacked.

## Test

`tests/unit/service/http_client_test.cpp`.

## Cost

None.
