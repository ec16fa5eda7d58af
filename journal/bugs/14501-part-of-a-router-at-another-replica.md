# 14501. What a router sends only to another replica than its owner is missed, with no report

Status: open

## Found by

The scripts of bugs [4420](4420-second-probe-unreported.md) and [4421](4421-moved-port-unreported.md), which a model ran on 956c1e51 with their routers declared. Its kind is "loss", and it needs a router that is set up wrongly.

## How it showed

A router sends one port or sub-agent to its owner, and another only to a second replica. A flood of ten times the limit on the second was in no total and raised no flag, in 3 of 3 runs.
`status` named no fault. It only listed the router as heard by both replicas. Release 0.9.2 reported `sflow_shared`.

## Cause

Since [owners are declared](../declared-owners.md), a replica that is not named keeps nothing of a router, and sending everything to several replicas is allowed. So no node can tell that the second replica hears something else.
The owner sees no gap, because each collector's datagrams have numbers of their own.

## Fix

None. Replicas would have to compare the ports and sub-agents that they hear, as 0.9.2 did. Send all that a router measures to its owner.

## Test

`tests/open/cases/routers/part_sent_to_other_replica.py` is expected to fail.
