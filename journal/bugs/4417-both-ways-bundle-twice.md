# 4417. Sampling both ways counts twice if departures name the port of arrival in another way

Status: open

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/both_ways_bundle_twice.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Arrivals have source 1 and input 1. Departures have source 2, output 2 and input 100, the bundle of port 1. So each shows its direction as the manual asks. The traffic is 70% of the limit.

The total should be at most 2% high, with no flag. It is 2.00 times the traffic, and is flagged. `status` has a note that the direction is not shown and that all of it counts. It showed in 2 of 2 runs.

## Cause

`BothWays::weigh` (inputs/both_ways.cpp) balances the counts for each input port. It allows for this case only in the proof for a ban. The manual states no such limit. Read in the code.
