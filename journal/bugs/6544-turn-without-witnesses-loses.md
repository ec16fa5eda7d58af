# 6544. A router that leaves its owner while the witnesses are down loses seconds

Status: fixed

## Found by

The outside check of grants, run by a model.

## How it showed

Kind: loss. Nothing is lost if both replicas got the same numbered datagrams. Two witnesses are down for 20 s. After 6 s the router stops sending to its owner. 237 and 301 of about 3,000 packets were in no total, in 2 of 2 runs. The loss was reported. The release before lost 1,094.

## Cause

Read in the code. The backlog puts datagrams from both sides of the turn into one pile, and then leaves that pile out whole.

## Fix

Under [declared owners](../declared-owners.md), the old owner holds all that it heard until the witnesses return, counts it, and only then cuts. The new one keeps 131,072 datagrams apart. Past that, a turn among the older ones is left out and reported.

## Test

`Routers/Move.IsExactIfTheRouterLeavesItsOwnerWhileTheWitnessesAreAway`, and `test_a_router_that_turns_while_the_witnesses_are_down_loses_nothing` in tests/cluster/test_owners.py, judge the total.
