# 6505. sFlow that turns back bans a harmless host if its arrivals give no output

Status: fixed

## Found by

The outside check of flow definitions, run by a model.

## How it showed

- **Kind:** wrong.
- **Promise:** Traffic that is sampled both ways counts once, and a ban rests only on what holds in every reading.
- **Steps:** A port samples both ways, and traffic at 0.9 of the limit leaves by it again. The samples of arrivals give the output 0.
- **Expected and got:** Expected 49,930 packets and no ban. Got 99,860 and a ban, with no `sflow_both_ways`. It showed in 2 of 2 runs with a scripted exporter, and passed with the trigger left out. It shows in the release before too.

## Cause

`BothWays::thin` halves only the departures, and `side_of` adds that half to the arrivals. So 1.5 times the traffic proves. That is a gap in the fix of 6021. This was read in the code.

## Fix

Such samples are no longer halved for the proof. They add only to what all saw, as in [6504](6504-hairpin-by-other-names-is-banned.md). They count as departures if the port has shown that it samples those, and gives no outputs for arrivals.

## Test

`Sampling.AlsoWhereTheyNameThatPortInOtherWaysOrNotAtAll`, which failed on the unfixed code.

## Cost

With no other traffic, and until [its counters](6021-hairpin-counts-twice.md) show both directions, the total is still that of both directions, with a note in `status`. A port that samples only arrivals and discards half of them sends the same samples.

## Since routers are declared

Under `samples = "twice"` the total is exact. Under `"both"` it is 1.5 times the traffic, only the traffic itself proves, and the router is named with what to write. The tests are `SflowPorts.WhatIsSampledTwiceCountsOnceWhateverItsSamplesShow`, the one after it, and `test_each_counts_exactly_and_only_the_flood_is_banned`.
