# 1213. Five seconds of lost sFlow undo an unban

Status: fixed

## Found by

The outside check of inputs and bans, run by a model.

## How it showed

The same flood was banned again when its samples returned, in 2 of 2 runs, though the replica had reported `sflow_silent`. Once, a pause of the replica that took a flood by `publish` did the same.

## Cause

An ingress counted as heard whenever it answered, even while its input was lost, and one with no input did not count at all.

## Fix

It is the rule of [1211](1211-restarted-ingress-bans-again.md). An ingress tells the actors of its latest outage: a silence after which sFlow's sequence
numbers had skipped, or an interface that was down or had no carrier. A silence alone is a lull, since an exporter may have had nothing to send.
So is that of a mirror whose link stays up.

## Test

The tests for lost sFlow, a paused replica that takes counts, and a mirror that is down, in `tests/cluster/test_hidden_floods_slow.py`.

## Cost

The answer to `/v1/peer/samples` has an optional field, which earlier releases pass over.
