# 14502. A standby does not get a router that sends nothing during its owner's stop

Status: fixed

## Found by

The script of [bug 4424](4424-clean-stop-between-batches.md), which a model ran on 956c1e51 with an owner and a standby declared. Its kind is "loss", and it needs plain use.

## How it showed

A router sends a batch of flows to its owner and its standby every 5 s. The owner stops cleanly between two batches, with the exit status 0. The standby counted none of the later batches, so 150 of 251 packets were lost.
The other replicas reported only that the owner was silent. It has been so since 0.10.0.

## Cause

An heir asked for a router only 2 s after it had kept a datagram of it. A stop waits 5 s, so the loan failed unless a datagram came in the first 3 s.

## Fix

A standby that has heard the router asks 2 s after it learns of the loan, whether or not anything has come since. It has then listened for as long as before, and it knows each stream's last datagram from before the loan, which places the cut.
A new owner still waits for a datagram, since the operator may point the router at it much later.

## Test

`Owners.AStandbyTakesARouterThatSendsNoBatchDuringTheStop` stops the owner at 60 points between batches that are 15 s apart. Without the fix it counted 3,060 of 4,880 packets. `SeededOwners` passed 3,000 seeds with faults.

## Cost

A standby that once heard a router, and no longer does, now takes it 2 s into the stop. The owner would have counted it for 3 s more.
An owner still keeps its routers if the witnesses or the standby do not answer within the stop's 5 s, and its exit status is then 0. It logs that.
