# 16601. With shards, a new routing table loses the traffic of a prefix that it divides

Status: fixed

## Found by

A tester of operators' commands on release 0.13.0, which was a model.

## How it showed

With two shards and 2 million prefixes, `apply --prefixes` replaced a /23 by its two /24s. Between 0.5 and 0.9 s of its traffic was in no total, and the command exited with 0.

## Cause

The lowest shard was changed first, and it only retired the /23. Added prefixes lie in the last shard. Each node also followed each shard on its own, so it could see the steps in any order.

## Fix

All additions are saved before any retirement, and a node uses a retirement only together with the logs that take over from it. See [the design](../changes-over-shards.md). A command that fails between the steps leaves both the /23 and its halves tracked.

## Test

The tests of `DividedPrefix` in tests/unit/detector/prefix_map. The tester's script now finds all 257,000 packets.
