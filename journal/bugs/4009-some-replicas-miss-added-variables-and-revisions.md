# 4009. Some replicas miss added variables and revisions

Status: fixed

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

A replica that lists its topics cannot read an added variable. Replicas that embed the library do not follow revisions.

## Cause

A replica's subscription is fixed when it starts, and an added variable has no topic that it could list. A revision holds the texts of the detector's files, which the library does not read.

## Fix

A replica can list an added variable's topic, which is the catch-all topic that the layout keeps for it. `Variable::topic_of` gives the number, and a refused read names it. The replica catches up from a snapshot, as at any start.
It takes no totals from a peer that lacks the variable. These ways were weighed, and not built.

| way | why not |
| --- | --- |
| Such a replica takes every added variable. | It lists topics to bound its link and memory. Someone else's `variables add` could then overload it. |
| It subscribes when a caller first asks. | It has passed over the variable's updates, so it needs a snapshot of one variable while it serves the rest. |

The library still follows no revisions, and that is by design: a revision holds the detector's files, and a library's cluster has no `apply`. The harm that it did is mended in another way ([4116](4116-replaced-replica-runs-on.md)).

## Test

`Growth.AReplicaCanListTheTopicOfAnAddedVariable` in `tests/unit/library/growth_test.cpp`, with updates and with sums.

## Cost

A mistyped topic within the 256 numbers that are kept for added variables is no longer refused at the start.
