# 155. Open seeds of the simulator on 0.4.0

Status: partly fixed

## Found by

A reading of the project's records.

## How it showed

Some twenty seeds broke a promise or a bound. In one, a fresh answer did not name a publisher that held counts back.

## Cause

That seed was not traced. By the code, a replica that takes only some topics passed over updates, and with them their holding flag.

## Fix

Manifests carry the holding flag, and a publisher whose stream a snapshot advanced counts as silent until its next update. The other seeds replay only on their own commits and were not traced.

## Test

The simulator's seeds check P4. The old seeds were not replayed.

## Cost

A flag in each manifest.

## Since then

In two of four records of the outside check of saving, fresh answers did not name publishers whose counts were 0.5 to 2.7 s late. The machine was overloaded, and nobody has traced it.
