# 16403. A move loses 2 s of a router with several probes

Status: fixed

## Found by

A model that tested the inputs of release 0.13.0, with the script `inputs/move_with_several_probes.py netflow`.

## How it showed

Two NetFlow probes shared an address and a domain, and sent to both replicas. A move left out 2 s of the one with the lower numbers.

## Cause

As in [16402](16402-move-of-probes-counts-twice.md). Lower numbers passed for stragglers of the other probe.

## Fix

As there.

## Test

As there. The first script passes.
