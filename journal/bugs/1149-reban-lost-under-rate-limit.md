# 1149. With ExaBGP's `rate-limit`, a ban soon after its unban never reaches the router

Status: fixed

## Found by

The outside check of clients and connectors, run by a model.

## How it showed

An address was unbanned, and banned again 0.1 s later. The router lacked its route for good, while `bans` said `blackhole`.

## Cause

ExaBGP queues unsent changes by their attributes, and a withdrawal had none. The later announcement joined an earlier group, and was sent first.

## Fix

A withdrawal has the attributes of its announcement, so the next announcement takes its place in the queue.

## Test

`tests/cluster/test_rate_limit_slow.py`. The finder's script passes.

## Cost

None.
