# 4015. A router with two agent addresses counts twice

Status: fixed

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

Two replicas count one router, for good. The manual of 0.9.0 excused this by the assumption that begins "A router has one agent address".

## Cause

Records are compared only within one agent's cell, and a flow exporter's agent is its source address.

## Fix

Joining agents by fingerprints left the first seconds and all plain traffic doubled. Under [declared owners](../declared-owners.md), one `[[exporter]]` lists all of a router's addresses, only its owner counts them, and an address that is not listed is not counted.

## Test

`test_a_router_that_names_another_agent_and_uptime_to_each_replica_counts_once_across_a_move`, in tests/cluster/test_owners.py, judges the total.
