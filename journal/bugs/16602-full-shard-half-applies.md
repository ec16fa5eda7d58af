# 16602. When the last shard is full, `apply --prefixes` retires prefixes and never adds their parts

Status: fixed

## Found by

A tester of operators' commands on release 0.13.0, which was a model.

## How it showed

The last shard had 8 KiB of its room left. The dry run passed, `apply` retired a /23 and exited with 3, and every repeat was refused. None of 375,000 packets was counted.

## Cause

`PrefixMap::require_room` looked only at the shard of the lowest key.

## Fix

It checks each shard against its own part of the change, in the dry run too. If a rival takes the room in between, [nothing has been retired yet](16601-gap-between-shards.md).
`reshard` did not check the room at all, and now refuses a shard that would be overfull. That refusal has no test.

## Test

`DividedPrefix.StaysAsItIsIfTheLastShardHasNoRoomForItsParts`.
