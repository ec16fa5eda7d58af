# What the light stream costs a switch

## The problem

With sums, a replica needs little, but the switch still treated every frame alike. All waited for one batch, and the receiving thread waited
until every port had been served. With 200 replicas the switches took 4.4 cores, an update took 5 ms to reach an aggregator, and 14% of
updates were resent because their echoes sat behind a burst of rollups.

## What helped

- **Acknowledgments by block.** The witnesses split them over 32 topics by the phase of the publishers' ticks, since one sync saves
  neighbours in time. The blocks follow from a publisher's number alone. A count of blocks that followed the cluster's size would have left a
  publisher deaf while two nodes had different cluster files. A cluster in which every replica takes every update keeps the one topic.
- **Three classes at egress.** Rates and echoes go first and rollups last, and the receiving thread waits only for updates. Ports share trains by
  class, so a rollup's trains are made once and not once for each block.
- **Waking threads by the work.** Each small send used to wake all eight sending threads.

With these, the same 200 replicas cost the switches 2.5 cores. An update took 1.0 ms at the median, 0.03% were resent, and the flag p99 was
21.8 ms. That is one run, and the replicas' side had changed between the two as well.

Acknowledgments now also gather for 3 ms, because a replica reads them only at its tick. Trains fell from about 810 to about 630 a second for each
replica, though rollups were paced differently by then.

## What did not

- **Shared pages.** Under overload a quarter of the switch's time went to clearing fresh pages for each port's copy. So we wrote each large train once
  to a file in memory and sent it with `sendfile`. On one thread, a train of 64 KB then cost 9.0 µs in place of 11.7, receiving included. With
  300 replicas the switches took 3.7 cores against 3.3, one run each. The profile showed the eight threads looking up and counting references to the same pages.
  The loser is the commit "Gather light frames, wake fewer sending threads, and try shared pages".
- **Gathering rollups too.** Pages that waited at the switch made replicas ask their peers for them, and a simulator test counted that.
