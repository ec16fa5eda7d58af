# 6021. sFlow traffic that leaves by its port of arrival counts twice, and a harmless host is banned

Status: open

## Found by

The outside check of clients and connectors, run by a model.

## How it showed

- **Kind:** wrong.
- **Promise:** Traffic that a router samples both ways counts once, and no ban rests on a guessed direction.
- **Steps:** A router samples both ways. Traffic at 0.8 of the limit comes and leaves by one trunk, so each sample names its source as both input and output.
- **Expected and got:** Expected about 96,000 packets and no ban. Got 192,000 packets and a ban, with no `sflow_both_ways`. It showed in 2 of 2 runs, and passed with the trigger left out.

## Cause

`side_of` (inputs/both_ways.cpp) takes a sample whose source is its input for a certain arrival, although its source is its output too. So both directions count, and both prove. The total may have no fix, but the ban could rest on half. This was read in the code.

## Test

`tests/open/cases/connectors/hairpin_counts_twice.py`
