# 16104. A replica that restarts while another shard is down polices nothing

Status: fixed

## Found by

Two models, of which one checked every promise of 0.13.0 and one tested its responses. The second find has the number 16508.

## How it showed

An ingress restarted while shard 1 had lost two witnesses. It counted and flagged a flood in shard 0, and dropped none of it.

## Cause

`DropBook` made no plan until the witnesses of every shard had confirmed the prefixes.

## Fix

That condition is gone. An ingress drops by the same prefixes as it counts by. A reading of a key carries the name of its prefix, so an old table cannot apply it to another.

## Test

`DropBookTest.GoesByPrefixesThatTheWitnessesHaveNotConfirmed`.
