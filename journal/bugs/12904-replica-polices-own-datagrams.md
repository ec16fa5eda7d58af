# 12904. A replica polices the cluster's own datagrams

Status: fixed

## Found by

[An outside check](../runs/outside-check-policing.md), run by a model.

## How it showed

The switches' datagrams came in by a policed port, and the router's address was flooded. The replica lost its switches and went blind. That flood was held only to 7 times its limit, and another host's to 1.6.

## Cause

A node's address was policed like any other.

## Fix

A subject that holds a node's address is not policed, and `status` says so. The manual says to put the routers' addresses in `allow`.

## Test

`NeverDropsWhatIsSentToANode` in `tests/unit/service/drop_book_test.cpp`. In the finder's script the totals then stayed fresh, and the other host was held to its limit.
