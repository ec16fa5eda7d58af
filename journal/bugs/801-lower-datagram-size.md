# 801. Lowering `datagram_bytes` leaves the cluster down

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

Two witnesses behind narrow paths never finished their recovery, because the third's repairs were still too long.

## Cause

Stored updates keep their size, and a node that had a body never said Gone, so nobody took a snapshot.

## Fix

A witness says Gone of a body that no longer fits, and a snapshot's pages bring it. Other nodes still send it, since their Gone means that the update is saved.

## Test

`OnlyAWitnessSaysGoneOfABodyThatNoLongerFitsADatagram` in `tests/unit/sync/follower_test.cpp`. The finder's script passes.

## Cost

While only some nodes have the lower size, a lost update may cost a snapshot.
