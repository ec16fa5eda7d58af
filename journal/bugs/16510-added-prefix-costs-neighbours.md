# 16510. Adding or retiring a prefix around a policed victim drops its neighbours' packets

Status: open

## Found by

A model that tested the responses of 0.13.0 with real frames.

## How it showed

A host was flooded through two ingresses, and a /28 around it was added or retired. A neighbour in the /24 lost up to 1,255 packets, in 12 of 14 changes.

## Cause

Ingresses take up a change at different moments. One then holds the host to be in the /28, while the other still counts its flood for the /24.

## Fix

Partial. If a host's flood is over a quarter larger than all the traffic of its own prefix, some ingress must be counting it for the prefix around, and its excess is subtracted there too. The tester's script now passes: the neighbour lost 30 packets in one of eight changes, and none in the others.

That needs a reading of the inner prefix. So the loss remains if that has no policed limit, if the flood is under that limit, or while under a fifth of the flood is counted elsewhere. Always subtracting it would let a flood in an inner prefix hide another in the outer one for good. An exact fix needs signals that say which prefixes they were counted by. See [What a wider limit is held against](../wider-limits.md).

## Test

`DropBookTest.AFloodThatSomeIngressCountsForThePrefixAroundCostsThatNothing` has the part that is fixed. `tests/open/cases/policing/added_prefix_costs_neighbours.py` is expected to fail.
