# 10903. Waits for other nodes took a short round trip for granted

Status: fixed

## Found by

A model's reading of the detector and the commands, before regions were released.

## Cause

Actors took each other for dead after half a second, which is less than one lost segment costs at 340 ms. Several calls could never be answered in time.

## Fix

Each such wait grows with the declared round trips. [operating-regions.md](../operating-regions.md) lists them.

## Test

`AnActorOutwaitsAFarLeadersLostSegmentAndNotItsDeath` and `ItWaitsLongerInAClusterWithRegions` in `tests/unit/service`, and `tests/hosts/regions.py`.
