# 6021. sFlow traffic that leaves by its port of arrival counts twice, and a harmless host is banned

Status: fixed

## Found by

The outside check of clients and connectors, run by a model.

## How it showed

- **Kind:** wrong.
- **Promise:** Traffic that a router samples both ways counts once, and no ban rests on a guessed direction.
- **Steps:** A router samples both ways. Traffic at 0.8 of the limit comes and leaves by one trunk, so each sample names its source as both input and output.
- **Expected and got:** Expected about 96,000 packets and no ban. Got 192,000 packets and a ban, with no `sflow_both_ways`. It showed in 2 of 2 runs, and passed with the trigger left out.

## Cause

`side_of` (inputs/both_ways.cpp) takes a sample whose source is its input for a certain arrival, although its source is its output too. So both directions count, and both prove. The total may have no fix, but the ban could rest on half. This was read in the code.

## Fix

`BothWays` judges such a sample by the port's other traffic. If that shows both directions, every second sample of an address counts, and half prove. If it shows only arrivals, all do.
With no such sign, all count, half prove, and `status` says so.

The port's counter samples show it too. If its samples twice in a row stand for all that it received and sent together, half count. That takes three counter samples after each start of a replica.

Until then, or with no counters, the total has no fix. A router that samples only arrivals, as most do, sends the very same samples for twice the traffic.

## Test

`Sampling.TrafficThatLeavesByItsPortOfArrivalProvesHalfOfItsSamples` and `Sampling.AndCountsAndProvesOnceWhereOtherTrafficShowsHowThePortSamples`, which both failed on the unfixed code. `SflowRuns.APortsCountersShowWhetherTrafficThatTurnsBackIsSampledTwice` tests the counters.

## Cost

Where all of a port's traffic turns back, a ban needs twice the limit even if the port samples one direction. If such a port stops sampling departures, half of its traffic is missing until its next counter sample.

## Since routers are declared

Such a sample counts whole under `samples = "arrivals"`, and half under `"both"`, from the first one on. `BothWays` is gone. See [the design](../declared-measuring.md). The tests are `SflowPorts.TrafficThatLeavesByItsPortOfArrivalCountsAndProvesOnce` and `test_each_counts_exactly_and_only_the_flood_is_banned`, which judge the total.
