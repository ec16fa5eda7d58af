# 6982. Floods are missed while each aggregator is cut from another pair of switches

Status: fixed

## Found by

The model that fixed [bug 6721](6721-signals-miss-the-common-switch.md), by reasoning. It has since been shown in the simulator, and not on real processes.

## How it showed

Run six switches and two aggregators. Cut one aggregator from the first two switches, and the other from the next two. Every node still reaches the last two. A flood at 1.15 times the limit that enters by all ingresses is not flagged in time. `status` says `silent_ingress`.

## Cause

A switch counts as good while it hears any one aggregator. So the replicas stay spread over the pairs, and neither aggregator hears all of them.

## Fix

An aggregator's Hello says whether it hears all switches. A switch is good if it hears such an aggregator, or all aggregators. Otherwise it gives the place of the first aggregator that it hears, and replicas take the switches that give the least. So they all gather where one aggregator hears them, even if no switch hears two.

Naming every aggregator in the Welcome was not needed. It would also have had replicas greet all switches whenever one aggregator was dead. Now they do so only while an aggregator and a switch are both away, and take rates from no more switches than before.

## Test

`OtherPaths.AFloodIsFlaggedWhileEachAggregatorIsCutFromAnotherPairOfSwitches`, with six switches and with four. It was an expected failure.
