# 8106. With jumbo hosts and a path of 1,500 bytes, nine floods in ten are missed

Status: fixed

## Found by

Use of release 0.9.2 with ordinary hosts and paths, by a model.

## How it showed

Of 1,000 floods that began together, 75 to 98 were flagged.

## Cause

A trunk's size went by the routes at its two ends.

## Fix

It is used only while [probes](../probed-sizes.md) of that size come back.

## Test

`test_jumbo_hosts_on_an_ordinary_path_flag_a_thousand_floods` in `tests/cluster/test_paths.py`, `Trunks.*`, and `JumboHosts.*` in the simulator.

## Cost

Five probes a second for each port that takes large trunks, and one in 2 s for any other.
