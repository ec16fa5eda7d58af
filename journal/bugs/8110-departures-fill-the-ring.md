# 8110. On a router's own port, departures fill the ring

Status: fixed

## Found by

Use of release 0.9.2 with ordinary hosts and paths, by a model.

## How it showed

With nine departures for each arrival, a pause lost 13,900 of 30,000 arrivals.

## Cause

libpcap 1.10.3 discards departures only after the ring.

## Fix

The kernel leaves them out, by `PACKET_IGNORE_OUTGOING`.

## Test

`Interface.DeparturesTakeNoRoomInTheRing`.

## Cost

None that was measured.
