# 4331. Revoking a runaway client's token does not free its connections, so all other tokens stay locked out

Status: fixed

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/revoked_token_keeps_connections.py`.
Its kind is "security", and it needs one fault.

## How it showed

A client with a `read` token fills a replica's 1,024 connections, and polls on each. Revoke its token.

A valid token should get in again. The client got 401 on every connection and kept them all, and a publish with the `admin` token got 503. One run on an overloaded machine never filled the connections, which the script now reports as not judged. It showed in 2 of 3 runs.

## Cause

`Connections::trust` gives a place for the life of the socket. A refused call neither closes it nor takes the place back.

## Fix

A connection loses its place when its token is refused.

## Test

`test_a_revoked_tokens_connections_give_up_their_places` in tests/cluster/test_tried_changes.py.

## Cost

One that makes no further call keeps its place until it has been idle for 60 s.
