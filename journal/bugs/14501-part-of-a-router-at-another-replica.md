# 14501. What a router sends only to another replica than its owner is missed, with no report

Status: fixed

## Found by

The scripts of bugs [4420](4420-second-probe-unreported.md) and [4421](4421-moved-port-unreported.md), which a model ran on 956c1e51 with their routers declared. Its kind is "loss", and it needs a router that is set up wrongly.

## How it showed

A router sends one port or sub-agent to its owner, and another only to a second replica. A flood of ten times the limit on the second was in no total and raised no flag, in 3 of 3 runs.
`status` named no fault. It only listed the router as heard by both replicas. Release 0.9.2 reported `sflow_shared`.

## Cause

Since [owners are declared](../declared-owners.md), a replica that is not named keeps nothing of a router, and sending everything to several replicas is allowed. So no node can tell that the second replica hears something else.
The owner sees no gap, because each collector's datagrams have numbers of their own.

## Fix

A replica that hears another's router asks the holder, through the register, which border ports of which sub-agents it hears. It reports `exporter_divided` for one that has brought it three samples, and that the holder has not listed for 3 s. The traffic is still not counted. See [the design](../routers-at-their-limits.md).

## Test

The tests of `WatchedPorts`, and `test_a_port_that_is_sent_only_to_another_replica_is_named_until_its_owner_gets_it` in tests/cluster/test_owners.py. The script that was expected to fail passes.
