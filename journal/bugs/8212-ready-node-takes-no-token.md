# 8212. A node was ready before it could take tokens

Status: fixed

## Found by

A first run of the tests in a fresh clone, by a model.

## How it showed

`up` said "ready", a test stopped the witnesses at once, and a switch then answered every token with 503.

## Cause

A node with an empty folder asked the others about tokens on a thread of its own, and `/readyz` did not wait for that.

## Fix

A node that lists tokens is not ready until it [has caught up](../one-configuration.md) and takes them.

## Test

`test_a_node_that_starts_takes_no_token_until_two_witnesses_answer` in tests/cluster/test_revoked_tokens.py checks that no such node is ready, and that each takes tokens at the moment when it is.
