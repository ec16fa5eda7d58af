# 4523. A flow counts twice if the replica restarts between its two records

Status: fixed

## Found by

The outside check of IPFIX and NetFlow, run by a model on release 0.9.0, with the script `flows/both_ways_twice_after_restart.py`.
Its kind is "wrong", and it needs one restart.

## How it showed

A router measures both ways. The replica restarts cleanly after a flow's arrival record, and before its departure record.

5,000 packets / 10,000. It showed in 2 of 2 runs that could be judged.

## Cause

`ipfix_directions.hpp`, `FlowDirections::add` has its state only in memory, and counts a departure that began before the replica did. This was read in the code.

## Fix

Departures that began before a replica first heard the router wait for a minute from its first readable record. They count only if their port has by then had later departures, and no arrival.
A port that shows neither looks the same whether it measures arrivals or not, so its departures are left out, and that is reported. The first form of this fix counted them.

Its second form let all count once 4,096 had waited. They now wait as far as the exporter's 8 MiB allow, which is over 20,000. The rest are left out, and added to `traffic_left_out_packets`.
A port whose arrivals are over a minute apart while its departures go on looks like one that measures only departures, and can still count twice in the totals. See [the design](../lives-of-flow-exporters.md).

## Test

`FlowWays.ADepartureWhoseArrivalMayHaveGoneToAnEarlierRunDoesNotCountAgain`. It failed on the code before the fix, and the first case now passes. `FlowWays.ThatDepartureIsLeftOutAndReportedIfItsPortShowsNothingMore` and the one after it failed on the first form. `FlowWays.ThousandsOfSuchDeparturesBeforeTheFirstArrivalDoNotCountAgain` tests the last.

## Cost

After a start, such departures enter the totals up to a minute late, and raise no alert. Those of a port that then stays quiet are lost, and so is the rest of a large cache.

## Since routers are declared

A departure counts only at a router that is declared to measure departures alone, so a replica needs no memory of arrivals, and nothing waits. The tests are `DeclaredFlows.ADepartureNeverCountsAtARouterThatMeasuresArrivalsWhateverTheReplicaHasHeard` and `test_a_restarted_replica_knows_the_templates_and_counts_no_departure`, which both judge the total.
