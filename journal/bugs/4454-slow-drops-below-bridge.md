# 4454. A port below a bridge can drop up to 40 frames a second with no report

Status: open

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/slow_drops_below_bridge.py`.
Its kind is "promise", and it needs plain use.

## How it showed

The input is a bridge. Its port drops 25 frames of 8,000 bytes a second.

They should count in `traffic_dropped`, with `input_drops`. The counter stays at 0, and nothing is reported. It showed in 2 of 2 runs.

## Cause

`PortDrops::look` (inputs/port_drops.cpp) forgets fewer than 20 drops in each half second. Read in the code.
