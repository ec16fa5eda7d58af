# 1278. After a cut between two distant sites, a replica beside its switch repairs slowly

Status: partly fixed

## Found by

The outside check of histories, run by a model.

## How it showed

With the sites 250 ms apart one way and cut off for 2 s, totals were exact 3 to 10 s after the drain (P3). `status` said that the replica was behind. The simulator gives about 3 s.

## Cause

`RepairWindow` waits at most three of the switch's timeouts, or 60 ms, so every request to the far site counts as lost, and the window stays at its least. A trace of the simulator shows just that.
Behind it lies a second limit: each stream has one request of at most 256 updates on its way, which is little more than a busy publisher makes in such a round trip.

## Fix

Where the sites are declared as regions, repair now has a round trip for each region, asks the nearest peers first, and has [many paced windows on their way](../saving-between-regions.md). With the test's load and 250 ms one way, totals were exact 747, 970, 994 and 1,007 ms after the drain, in four seeds.
That is at the edge of P3. Sites that are not declared are as slow as before.

## Test

`KnownIssues.AReplicaBesideItsSwitchRepairsFromAFarSiteWithinASecond` in `tests/sim/catch_up_test.cpp`, which is expected to fail. `ARegionRepairsFromAFarOneInThreeRoundTrips` in `tests/sim/region_rules_test.cpp` has the same load with regions, and allows 1.5 s.

## Cost

None.

## Tried

The window learned each peer's least round trip from the ends of its answers, waited that much longer for a far one, and reopened when it found one. These are the seconds from the drain to exact totals, in four seeds each:

| one way | entries a tick | loss | before | with it |
| --- | --- | --- | --- | --- |
| 70 ms | 8,000 | none | 1.8 to 2.3 | 0.6 to 0.7 |
| 150 ms | 8,000 | none | 2.4 to 2.8 | 1.7 to 2.0 |
| 250 ms | 8,000 | none | 2.9 to 3.4 | 3.1 to 3.6 |
| 250 ms | 1,000 | 1% | 1.2 to 1.4 | 1.2 to 2.1 |
| 250 ms | 1,000 | 10% | 2.2 to 3.5 | 0.2 to 1.3, but publishers got a third fewer updates out |

It was left out. The case that was found is no better, and a lost answer now costs a whole round trip, even where a near peer has the update. A first version, which also timed requests
that had ended by their count of updates, took up to 5.6 s.

The cures of [bug 2235](2235-full-room-drops-the-next-update.md) did not end it. In the test, the witness at the replica's site lacks 3,688 updates of two streams, and gets 256 of each in a round trip, while it asks for the same ones eight times.
P3 leaves it two round trips. So it would have to ask for nearly four times its first window, on a link that it has not measured.

A later trace of the test counted 64,000 duplicates at that witness, and 14,600 at the replica. Totals were exact 4.0 s after the drain.
