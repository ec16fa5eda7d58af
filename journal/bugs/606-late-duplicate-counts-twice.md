# 606. A late duplicate of an sFlow datagram counted twice

Status: fixed

## Found by

The outside check of inputs, run by a model.

## How it showed

Copies that came 400 datagrams later were counted, and over a million datagrams were called missed.

## Cause

Only 256 datagrams were remembered, and an older number passed for a restart.

## Fix

The hashes of at least the last 100,000 datagrams are kept. A lower number with an uptime that is up to 5 s lower is old.

## Test

`SflowExport.CountsADuplicateOnceAfterAThousandOthers`. The script that first showed it passes.

## Cost

Up to about 3 MB more for each replica that takes sFlow.
