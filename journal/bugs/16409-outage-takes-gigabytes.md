# 16409. A witness outage makes a replica with many routers take gigabytes, and drop their traffic

Status: fixed

## Found by

A model that tested the inputs of release 0.13.0, with the script `inputs/witness_outage_loses_traffic.py`.

## How it showed

400 routers sent 260,000 records a second to 200,000 prefixes, and two witnesses were away for 90 s. The replica took 2,388 MiB, and about a million packets were dropped, most as the witnesses returned.

## Cause

Each router kept a sum for each prefix. The sums were made by sorting, and all were copied twice and settled at once, while the inputs waited.

## Fix

Single datagrams and each router's own sums are bounded, and the rest is summed for the routers together. Decided counts are moved, and settled 32,768 at a time between pulls. See [the design](../routers-at-their-limits.md) for what that costs.

## Test

`KeptDatagrams.AnOutageTakesRoomForTheKeysAndNotForEachRoutersKeysAndLosesNothing`, and the other tests of that suite at the limits.

The first script lost nothing in a full run, and in one with an outage of 25 s. An earlier full run, on a machine with a load of about 100, lost 214,968 packets after the outage. Whether the machine or the replica stood still then was not found.
