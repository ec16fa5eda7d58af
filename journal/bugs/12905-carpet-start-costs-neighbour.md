# 12905. The start of a wide carpet costs a neighbour a few packets

Status: fixed

## Found by

[An outside check](../runs/outside-check-policing.md), run by a model.

## How it showed

400 hosts were flooded at once, each far over its own limit. A neighbour in their policed prefix lost 8 of 5,089 packets, all within 4 ms. With 100 hosts it lost none. In ten such starts it lost 127 of 5,996. The hosts' limit was only one packet in a window.

## Cause

A meter reports 128 readings in a turn. A log of a real run showed the prefix read twice, at over 100,000 pps, when the hosts that had been read explained 40,000. So the rest was charged to all of the prefix.

## Fix

Each report says how long the meter has left any subject unread. A wider limit goes only by a rate that it has had throughout a time in which all others were read. See [policing](../policing.md#a-carpets-start).

## Test

`APrefixWaitsUntilAMeterHasReadAllOfItsFloodedHosts` in `drop_book_test.cpp`, and `AMeterSaysHowLongItsFloodsWaitToBeRead` in `policing_test.cpp`.
