# 4016. A change of owner loses or doubles samples

Status: assumption

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

Samples are lost or count twice. The manual of 0.9.0 excused this by the assumption that begins "A router that changes its owner", "A change of owner stays", "A replica from which you force".

## Fix

Under [declared owners](../declared-owners.md) a router changes its owner only by an `apply` or a clean stop. Such a move is exact if the router sends the same numbered datagrams to both replicas, or turns from one to the other, even with a clock in whole seconds.

What is left is the assumption that samples around an owner's death may be left out, which is reported. Counts carry no numbers, so a datagram that the dead owner counted and one that it missed look the same to everybody else.
The same holds for 2 s of a router that packs anew for each collector and sends to both: nothing in a datagram shows which of the other's samples it repeats.

## Test

`SeededOwners` gives every packet an identity, and demands that it counts once or is reported. `Routers/Move` and `Owners` script each kind of move. `test_a_frozen_owner_is_forced_away_and_the_gap_is_reported_in_packets`, in tests/cluster/test_owners.py, compares the gap with the report.

## Checked by another model

The argument holds: no survivor can tell what a dead owner had counted. The 2 s of a router that packs for each collector are no death, so the assumption must name them apart. They cannot be told either, and are reported.
