# 15013. A replica that starts with old prefixes drops what passes 131,072 addresses

Status: assumption

## Found by

A review of the exceptions in the promises of release 0.13.0, by a model.

## How it showed

By the code and [4019](4019-starting-replica-saves-traffic-under-another-prefix.md). It needs a replica whose copy lacks an added prefix, no node to borrow from, no witnesses of that shard, and traffic to so many addresses meanwhile.

## Cause

Until it knows the prefixes, the replica must keep counts by address.

## Why no node can do better

Any single address may turn out to have been added as a prefix. So two streams of traffic that differ at any address may need different totals, and must leave the replica in different states. IPv6 has no useful bound on addresses, and P10 bounds memory.
With any bound, two such streams therefore leave the same state, and for one of them an exact total cannot be given. The replica can only save a wrong total or leave the doubtful counts out. It leaves out those in which a new prefix may have a part, keeps the rest, and reports the packets.

The argument shows that there is a bound, and not that this one is right. A larger one only moves the point at which a carpet passes it. Nothing was changed.
