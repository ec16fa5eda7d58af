# Repair among nodes that do not end their answers

## The problem

An upgrade from 0.1.0 left new replicas slow to catch up ([independent-check.md](../independent-check.md)). We reproduced it
with the history checker's processes and load: 16 replicas, two leaves, and every node of 0.1.0 but one replica. That one was
cut off, and publishing stopped as the cut healed. Then it was restarted with an empty folder.

| seconds | converged after a cut of 0.5 s | of 1.5 s | of 3 s | ready |
| --- | --- | --- | --- | --- |
| Before, one run | 2.0 | 6.7 | 13.2 | 24.9 |
| A request ends when it is filled, five runs | 0.00 | 0.00 | 0.00 to 0.02 | 0.04 to 1.8 |
| Or when the rest is gone, two runs | | 0.00 | 0.00 | 0.04 |
| The same with no leaves | 0.00 | 0.00 | 0.00 | 0.11 |
| The same with 1% loss, and new switches, leaves, one witness and two replicas | 0.00 | 0.03 | 0.05 | 0.08 |
| Every node new | | | 0.00 | 0.05 |

The clock started when the firewall command returned, so 0.00 means that the first comparison agreed.

An old node never sends `Answered`. Every request to it timed out although all its updates had come, so the window fell to its
least and the timeout rose to 60 ms. Ending a filled request cured the cuts. It did not cure the restart, which a trace
explained: the neighbours' rings had turned over, and a request that was answered only by `Gone` still timed out. `Gone` follows the
last update of an answer, so it now ends the request too. Both rules also help when `Answered` is lost.

An old node that simply lacks an update still says nothing, and costs a timeout. We could have kept track of which peers are
old, but that is code for one release alone.

## What it uncovered

The first change made `ANeighbourThatIsDeadOrCutOffHoldsNobodyUp` fail. That test wants nine replicas fresh 200 ms after a loss,
while one fetcher is dead and another is cut off. We ran it at eight different starting times. The old code met the bound at only
one, which was the test's own. After 100 ms all nine gave up on the promise and fetched for themselves, and their copies queued
on the link. Now they ask the next in line first.

| eight starting times | all fresh after, ms | extra bytes, in ms of the stream |
| --- | --- | --- |
| Each fetches for itself | 180 to 310 | 53 to 94 |
| The next in line fetches | 120 | 15 to 17 |

The price is another 100 ms when two neighbours in a row promise and cannot fetch.
