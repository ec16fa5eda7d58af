# 4744. When hundreds of hosts in one prefix are flooded, many are blackholed in spite of `flowspec`

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/many_victims_blackholed_despite_flowspec.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Set `flowspec` and `max_announcements = 1000`. Send each of 901 hosts of a tracked /22 three times the limit, all of it NTP.

Expected 901 rules. Runs gave 189 to 525 blackholes. With 250 hosts in a /24, one run of two gave three. It showed in 2 of 2 runs.

## Cause

Read in the code. A host is proved from sums, and its rule is chosen from the few packets that are kept for the prefix. If none of them is this host's, `Inquiry::convict` (proof/inquiry.cpp) makes no `FilterChoice`. No filters then means a blackhole, which is final.

## Fix

A victim that is to get filters always has a `FilterChoice`, which stays open until packets come. One kind is taken for the whole flood only after eight samples, or after four times its patience, since a single sample may be a client's.

## Test

`OwnTerms.AVictimWhosePacketsAreYetToComeWaitsForItsFilter`.

## Cost

Among hundreds of victims in one prefix, a rule can come some seconds after its proof.
