# 94. Four deaf replicas blind all the others

Status: fixed

## Found by

A check of release 0.4.0, run by a model.

## How it showed

With 66 replicas and no aggregators, 32 of 48 floods of ten times the limit were missed when the four that metered went deaf. Detection was `full`.

## Cause

Replicas relied on the reports of a few others, which could still send when they heard nothing.

## Fix

Replicas no longer meter for each other. Each meters for itself unless there are aggregators. See [many-meters](../replaced/many-meters.md).

## Test

- `ManySubscribers.EachMetersForItselfAndAdvisesAggregators` in `tests/sim/signals_test.cpp`

The finder's script was run on 0.5.0 before its later fixes, on a loaded machine. It was not judged, because a call for a replica's status gave no metrics. It was not run again, since it first looks for the few replicas that meter, and there are none such now.

## Cost

Over 64 subscribers with no aggregators, the switches' load about triples.
