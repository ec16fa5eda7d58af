# 6319. A sound shard gets no counts if the first shard is lost just after a listener's start

Status: fixed

## Found by

The cluster test `test_an_accepted_loss_ends_no_ban_and_no_count_at_an_added_prefix`, with two shards, once [grants](../replaced/owners-by-trails.md) had been added. No release had the bug.

## How it showed

The only listener restarts and gets a router. Two of the first shard's witnesses lose their folders at once, the loss is accepted, and that shard refuses the replica.
The router's counts should still reach the second shard. They stopped after about 3 s.

## Cause

A shard's fence renewed only grants that were given after the replica had twice read it unchanged, which takes a second. The first grant is older than that, and only the first shard gives another.

## Fix

A first fix covered only a fence that had never risen. Under [declared owners](../declared-owners.md), the fence holds how often routers were forced from each replica, and so does the table from which a grant comes. One look then decides, whenever the fence rose.

## Test

`Owners.AnotherShardRenewsTheFirstGrantThoughItsFenceOnceRose` was expected to fail, and now judges the total.
