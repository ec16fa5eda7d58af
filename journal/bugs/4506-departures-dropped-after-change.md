# 4506. A router that changes from arrivals to departures is not counted

Status: open

## Found by

The outside check of IPFIX and NetFlow, run by a model on release 0.9.0, with the script `flows/departures_dropped_after_change.py`.
Its kind is "loss", and it needs one restart.

## How it showed

A router that measured only arrivals reboots, and measures only departures.

1,000,000 packets and a ban / 0 packets, no ban and no exporter fault. It showed in 2 of 2 runs that could be judged.

## Cause

`ipfix_directions.hpp`, `FlowDirections::add` remembers an arrival for 35 minutes, even across the router's reboot. This was read in the code.
