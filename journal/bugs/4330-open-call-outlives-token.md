# 4330. A call that began before its token was revoked is carried out long after

Status: fixed

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/open_call_outlives_token.py`.
Its kind is "security", and it needs plain use.

## How it showed

Send the headers of `POST /v1/ban`. Revoke the token. Send the body 15 s later.

The call should get 401. It got 200, and the address was banned. Only an idle time of 60 s bounds the wait. It showed in 2 of 2 runs.

## Cause

`Daemon::begin` in src/detector/http/http_server.cpp checks the token with the headers, and `answer` does not check it again.

## Fix

The token and its role are checked again when the body has arrived.

## Test

`test_a_call_that_began_before_the_revoking_is_refused` in tests/cluster/test_revoked_tokens.py.

## Cost

A second hash for each call.
