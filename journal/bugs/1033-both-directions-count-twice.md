# 1033. Sampling in both directions counted twice for a prefix with many hosts

Status: fixed

## Found by

The outside check of clients and inputs in 0.5.0, run by a model.

## How it showed

0.7 of the limit to 200,000 addresses counted 1.96 times, and alerted.

## Cause

A departure was left out only if that very address had been sampled on arrival.

## Fix

`BothWays` keeps a balance for each port of arrival and tracked prefix. Departures count only as far as they outnumber the arrivals by over 20 samples.

## Test

`SflowExport.CountsBothDirectionsOnceThoughNoAddressIsSampledTwiceAndOneAloneOnceTheOtherStops`. The script that first showed it passes. It alerted once when its own sender was starved and caught up, with the total right.

## Cost

A second lookup for each sample of such a router, and up to 400,000 balances.
