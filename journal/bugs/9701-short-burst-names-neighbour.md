# 9701. A very short burst is blamed on a neighbour near the limit

Status: fixed

## Found by

A unit test of the records, which was then lowered until it passed. Another model repeated it on real processes.

## How it showed

Under `pps = 1000`, one host had a steady 900 pps, and another got 3,000 pps for 20 ms. The alert and its record named only the first, with a share of 95%. Release 0.9.2 does the same.

## Cause

An alert with no sure flood is described by the stretch that most exceeds 0.8 of the limit. The neighbour alone did that, so the stretch was over a second long.

## Fix

The stretch that most exceeds the limit itself is tried first.

## Test

`Records.ABurstKeepsItsVictimThroughALongHoldHoweverLateItsSamplesAre` has its neighbour at 0.9 again.
