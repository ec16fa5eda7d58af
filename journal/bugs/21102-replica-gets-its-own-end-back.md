# 21102. A replica gets its own old end back, and every later move counts twice

Status: fixed

## Found by

A model as tester of the fix of [16402](16402-move-of-probes-counts-twice.md), on 7612ecf4. Its kind is "wrong", it breaks P1 and the promise that a move never counts anything twice, and it needs only plain use. It is new: release 0.13.0 passes the same script.

## How it showed

A router sent a batch every 4 s or so to its owner and its standby, with a port and numbers of its own for each. The owner was restarted cleanly three times, and its second stop came before it had counted a batch.
A batch of 70 packets counted as 140 at the second restart, and another at the third, in 2 of 2 runs.
A mix of 70 routers showed it for two more. One with six datagrams a second had 46 packets counted twice when the witnesses stalled during a later move.

## Cause

It was read in the code. A holder that has counted nothing passes the ends that it still awaits to the next holder, and one of those has that replica's own socket. `Handover::ends_for` then gives only that old end, and hides the true one.
All that the heir has kept follows the old end, so it counts. The true end is never marked as passed, so it is handed on in turn, and each move within 30 s of the last does the same.

## Fix

Commit 2e1acee3, which the tester's build lacked, had already fixed it. A holder hands on no end once it has counted anything, so a replica gets its own end back only while that is still the true one.

## Test

`Handover.HandsOnNoEndOnceItHasCountedThoughThatIsOfAnotherSocket`. The tester's script counts each of its eight batches once.
