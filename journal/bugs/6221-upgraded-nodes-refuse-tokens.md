# 6221. In a rolling upgrade, the first nodes answer every token with 503

Status: fixed

## Found by

The outside check of the fixes to configuration and access, run by a model.

## How it showed

Its kind is "promise". Nodes are upgraded one at a time, in any order (docs/deploy.md). Only a node with an empty folder waits before it takes tokens.

Run a cluster of 0.9.0 that has never had an `apply`. Restart its switches and its first witness with the new program.

They should take the admin token. All three gave 503 for the status and the metrics, for all of 15 s. `status --node` fails, and the guide's `restart_each` waits for that, so it would stop at the first switch. It showed in 2 of 2 runs, and not with the trigger left out.

It is a regression from the fix for 4003.

## Cause

`TokenKeeper` takes a folder with no `tokens` and no `applied` for an empty one, and nodes of 0.9.0 do not serve /v1/peer/tokens.

## Fix

A node of 0.9.0 that answers that it has no such call counts as an informant. The starting node has borrowed its revision already.

## Test

Only the script that found it, `upgraded_nodes_refuse_tokens.py`, which needs the program of 0.9.0.

## Cost

None.
