# 76. One packet is counted by two inputs

Status: fixed

## Found by

A check of release 0.4.0, run by a model.

## How it showed

A host at 0.75 of its limit was banned when a router sent its sFlow to two replicas, or one interface was read twice.

## Cause

Nothing told that two inputs saw the same packets.

## Fix

Samples have prints, by which they count once. Interfaces that overlap, and `any`, are refused. See [counting-once](../counting-once.md).

## Test

- `test_a_router_that_sends_to_two_replicas_is_counted_by_one_and_then_by_the_other` in `tests/cluster/test_sflow.py`
- `test_an_interface_that_would_be_counted_twice_is_refused` in `tests/cluster/test_sflow.py`
- `test_a_bridge_and_its_port_are_never_both_counted` in `tests/cluster/test_inputs.py`

The finder's scripts were run on 0.5.0 before its later fixes, on a loaded machine. All three scripts passed. Bug 1042 later showed that both replicas count for a moment after a restart.

## Cost

The first actor takes two calls a second for each ingress with sFlow.
