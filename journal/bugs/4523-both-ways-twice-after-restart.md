# 4523. A flow counts twice if the replica restarts between its two records

Status: open

## Found by

The outside check of IPFIX and NetFlow, run by a model on release 0.9.0, with the script `flows/both_ways_twice_after_restart.py`.
Its kind is "wrong", and it needs one restart.

## How it showed

A router measures both ways. The replica restarts cleanly after a flow's arrival record, and before its departure record.

5,000 packets / 10,000. It showed in 2 of 2 runs that could be judged.

## Cause

`ipfix_directions.hpp`, `FlowDirections::add` has its state only in memory, and counts a departure that began before the replica did. This was read in the code.
