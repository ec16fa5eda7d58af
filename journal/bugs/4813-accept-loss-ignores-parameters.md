# 4813. `/v1/accept-loss` ignores unknown parameters, and `/v1/declare` ignores its body

Status: fixed

## Found by

The outside check of the libraries and clients, run by a model on release 0.9.0, with the script `clients/accept_loss_ignores_parameters.py`.
Its kind is "promise", and it needs plain use.

## How it showed

Send `POST /v1/accept-loss?dry_run=1`. Send a declaration with the body `{"schema": "v2"}`.

Expected 400 twice. Got 200 twice. The first is run as a real call, and the second makes a variable with no schema, which cannot be undone.

## Cause

Read in the code. The handler in `PlainNode::routes` (src/detector/node/node_service.cpp) does not call `allow_only`, and no call without a body checks that it has none.

## Fix

Both calls refuse unknown parameters, and any body but an empty object.

## Test

`test_calls_that_cannot_be_undone_refuse_options_in_a_body` in `tests/cluster/test_added_variables_slow.py`.

## Cost

A caller that sent such a body now gets 400.
