# 6504. sFlow between two VLANs of one trunk counts twice, and a harmless host is banned

Status: fixed

## Found by

The outside check of flow definitions, run by a model.

## How it showed

- **Kind:** wrong.
- **Promise:** Traffic that is sampled both ways counts once, and a ban rests only on what holds in every reading.
- **Steps:** A trunk samples both ways. Traffic is at 0.8 of the limit. Each sample has the source 1, the input 101 and the output 102.
- **Expected and got:** Expected 32,340 packets and no ban. Got 64,680 and a ban, with no `sflow_both_ways`. It showed in 2 of 2 runs with a scripted exporter, and passed with the trigger left out. It shows in the release before too.

## Cause

`turns_back` needs both ports to equal the source, and `Balance` assumes that no source sees a packet twice. That is a gap in the fix of 6021. This was read in the code.

## Fix

A sample whose source may have seen its packet twice adds to no side of a balance, but only to what all saw, of which half proves. That holds for any port that names two others, unless one of those samples for itself. The total stays, with a note in `status`, since a bundle's member that samples arrivals sends the very same samples for twice the traffic.

One form remains: a trunk that gives its own number for untagged traffic, and a VLAN's for the rest. Each of its samples is just that of an ordinary arrival or departure, so doubting those would double the limit for every router.

## Test

`Sampling.AlsoWhereTheyNameThatPortInOtherWaysOrNotAtAll`, which failed on the unfixed code. Two older tests of bundles now also send a sample of the port that the traffic leaves by, without which theirs are this bug's.

## Cost

A flood at one member of a bundle may now need twice the limit for a ban, as one that is spread over several did.

## Since routers are declared

Under `samples = "both"` these samples count half. The form that remained needs `"twice"`. The tests are `SflowPorts.SoDoesThatBetweenTwoVlansOfATrunkOrTwoBundles`, `SflowPorts.WhatIsSampledTwiceCountsOnceWhateverItsSamplesShow` and `test_each_counts_exactly_and_only_the_flood_is_banned`, which judge the total.
