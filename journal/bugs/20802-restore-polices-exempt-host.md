# 20802. After a restore, an ingress drops the packets of an exempt host

Status: fixed

## Found by

The outside check of the operator's tools, run by a model as tester on 03ff59f0. Its kind is "promise", and it needs plain use.
It breaks P11 and P14: a confirmed unban exempts its address for its time, and a replica that has read it drops nothing.

## How it showed

A backup was taken, a policed host was unbanned for an hour, and the backup was restored. The host got four times its limit throughout.

With all nodes healthy, the ingress policed the host for half a second, and dropped 2,800 to 3,800 of its packets. That is a race, which showed in 3 of 10 restores.
With the actors stopped for the restore, it showed in 4 of 4, and the drops went on for as long as they were away. The exemption was still listed afterwards.
With a backup from after the unban, 25 restores dropped nothing.

## Cause

It was read in the code. A replica starts again at a restore, and forgets the exemptions that it had read. `Policing::follow_orders` then takes the register's orders every 500 ms.
`OrderStore::refresh` does not look at the history in which they were written, as `OrderStore::exchange` does. So the backup's orders pass for current until an actor has merged its own into them.
A backup that was taken from a replica has no orders at all, so by the code every exemption lapses in the same way.

## Fix

A replica hands the orders that it knows to its next run, and merges the register's into them. One that starts afresh does not begin on a backup's orders. [Exemptions at an ingress](../exemptions-at-an-ingress.md) has the design, and the case that is left.

## Test

`test_an_ingress_keeps_its_exemptions_through_a_restore` in `tests/cluster/test_policing.py`, which fails on 0.13.0. The tester's script then dropped nothing in 25 restores with the actors down.
