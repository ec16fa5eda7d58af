# Backing off

The rule is that no stall may raise what a node sends. A simulator test counts each role's datagrams by kind, before and during six stalls.
Reading the code had found offers, resends and hurried rollups. The test and the simulator's seeds found the rest.

| sender | in trouble, against health | change |
| --- | --- | --- |
| A witness, with both switches dead | 730 Progress a second, against 395 | It no longer sends one at once when it moves. |
| A replica, with two witnesses dead | 311 queries, against 159 | It repeats none while no aggregator is current. |
| A replica, just after the aggregators died | Up to 1,066 queries, against 156 | Each repeat waits half as long again. |
| A witness, under 15% loss | Three times the Saved | Some node always wanted a detour. A detour now takes turns at Progress, and gets only the repeats of Saved. |

## Hellos took four tries

1. We allowed one suspicion in 100 ms. A leaf that stumbled and then went deaf was left too late for acknowledgments.
2. We gave suspicions a bucket of six that refilled once a second. Any stall emptied it within milliseconds, so the next real failure waited 100 ms.
3. The waits in a run of doubts now double up to the usual interval, and a run ends after 120 ms without one.
4. Retries of unanswered Hellos doubled too. At 70% loss a leaf then often reported an idle switch as unheard, and its replicas left for another host's leaf,
   each bringing a copy of the stream. Two rules about how clean the other switches' answers were did not cure it. A leaf now retries at a steady rate for 300 ms.

A leaf used to suspect a switch 4 ms after any frame. Now only the end of its receipts counts. With 10 ms, a stall of 15 ms cost the host's link
1.55 times the stalled stream, where the test allows 1.5. With 7.5 ms it passes.

## What could not be removed

We took out detours and the lateness of leaves together, and ran the tests of their faults. Flags no longer need either, but clients do. A replica
that could not hear the witnesses' switch got no acknowledgment, and replicas behind a crawling link stayed stale. Sending all Progress through the switches
in turn would replace detours. We did not build it, because it would double the wake-ups of every replica that takes updates.

## Repair shrank on loss

With the full load flowing at 15% loss, the aggregators' repair window fell towards 32 updates. They applied a quarter of the stream, and took 23 snapshots. A witness
reached 1,336 MiB, and convergence took 1.5 s. An earlier run on a quieter machine had passed, so this depends on timing. Witnesses and aggregators now shrink that
window only for a queue, and an aggregator's pile of early updates counts as lag. The next run took no snapshot, and peaked at 489 MiB.

## Failures that remain

Lost queries and Hellos are still repeated, so 15% loss raises a replica's queries to about 2.7 times the usual. Seeds 20404825 and 20410253 failed on fe9f8ea with no
acknowledgment 100 ms after a leaf went mute or deaf, and 20404026 and 20412697 sent more than in health. Seed 20220544 failed on ca87eec, where a rollup's pace saturated a slow
replica. None of these has been fixed. The test of a snapshot that takes seconds failed for the replica on three drafts, passes now, and was not traced.

## Leaving a host whose link is full

The test of an overload that outlasts the rings failed in the build with sanitizers, and only there, because each compiler plays a seed differently. Behind a queue of 5 ms the host
received 4,337 ms of the stream in extra traffic, against a bound of 3,750. The release build gave 3,113. We first blamed the least repair window, and halving it gave 4,208.

A count by sender and kind showed copies of the stream from the other host's leaf. The overloaded link had cost the home leaf one switch, a replica heard that switch by luck, and so it blamed
the leaf and moved. The existing wait covered only a leaf that lacks several switches. A replica now also waits while its own Hellos go unanswered, which brought the release build to 1,826.
