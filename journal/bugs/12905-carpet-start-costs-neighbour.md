# 12905. The start of a wide carpet costs a neighbour a few packets

Status: open

## Found by

[An outside check](../runs/outside-check-policing.md), run by a model.

## How it showed

400 hosts were flooded at once, each far over its own limit. A neighbour in their policed prefix lost 8 of 5,089 packets, all within 4 ms. With 100 hosts it lost none. In ten such starts it lost 127 of 5,996. The hosts' limit was only one packet in a window.

## Cause

Probably this: a meter reports 128 readings in a turn, so the prefix is read twice before all its hosts are read once.

## Fix

None yet. P14's edges state it. A wider limit could wait while narrower gauges have never been read.

## Test

`tests/open/cases/policing_lags.py carpet` shows it.
