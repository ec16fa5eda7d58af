# 757. The API token could write the actors' table, and was sent to every ingress

Status: fixed

## Found by

The outside check of actions, run by a model, after a reading of the project's records (bug 137).

## How it showed

Records posted to `/v1/peer/board` with the token lifted a ban with no line, and made one that could not be lifted. A listener on
a dead ingress's port got the token at the first alert.

## Cause

Nodes called each other with the operator's token, and believed whatever answered.

## Fix

Nodes sign each call, for one node, with the cluster key, and take only an answer that is signed for that call. They send no
token, and `/v1/peer/` takes none.

## Test

`CallSignature` in tests/unit/service, and the first two tests of tests/cluster/test_guards.py.

## Cost

Each call between nodes hashes its body and its answer. Someone on the path can still repeat a call, as the threat model says.
