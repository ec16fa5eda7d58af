# 4414. A second listener that is added while the first is cut off counts a new router twice

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/added_listener_two_owners.py`.
Its kind is "wrong", and it needs one fault.

## How it showed

The only replica with a listener is cut off. `apply` gives another replica one, and a new router sends to both. The cut ends 6 s later.

Each packet should count at most once. All packets of those 6 s count twice. It showed in 2 of 2 runs. In the last, 301 of 600 packets counted twice.

## Cause

`ExporterSource::gate_of` (inputs/exporter_source.cpp) opens a gate without the witnesses if the replica's own copy of the cluster file shows no other listener. Those counts are saved even when the register then names another owner. Read in the code.

## Fix

The only listener flags at once, but it too needs a grant for the totals.

## Test

`SflowRuns.AtTheOnlyListenerTheyEnterTheRatesAtOnceAndTheTotalsWithAGrant` shows it. It failed when that gate began with a grant. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
