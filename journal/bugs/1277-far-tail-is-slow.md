# 1277. With two witnesses dead, a distant replica that takes sums needs over a second to converge

Status: fixed

## Found by

The outside check of histories, run by a model.

## How it showed

At 70 ms one way it took 1.2 to 4 s (P3). Answers were marked stale.

## Cause

The tail is fetched one request at a time, from a window of 16 updates, and any loss cost two timeouts.

## Fix

A far replica begins with 128 updates, and waits one timeout once the end of the answer has come. In the simulator six seeds went from 0.8 to 1.3 s to 0.5 to 0.7 s.
The finder's script takes 1.4 to 1.5 s, and still fails. There a replica that takes updates needs 1.3 s too, which was not looked into.
A lost request still cost two timeouts and the wait for the next vector. It is now repeated after one. Of the seeds 101 to 160, three took over a second before that, and one did after it (1.1 s).
On 0.7.0, the seeds 101 to 180 take 0.5 to 0.88 s. The times lie in steps of about one round trip, so other draws may still take over a second.

At 250 ms one lost page still cost 500 ms. Rollups now have [spares](../far-rollups.md).

## Test

[One history](../one-history.md) has since replaced the tail: both kinds of replica add only what is saved. That did not end the bug.
`FarSums.BothKindsOfReplicaAgreeWithinASecondWhileTwoWitnessesAreDown` passes at 70 ms.
A test at 250 ms was expected to fail.

`GreatestDistance.SumsConvergeWithinASecondWithTwoWitnessesDown` is that test, and passed in 64 draws of 64.

## Cost

The first answer to a far replica is a larger burst.
