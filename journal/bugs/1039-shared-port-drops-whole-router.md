# 1039. A replica that shares one port's samples with another drops all of that router's

Status: open

## Found by

The outside check of clients and inputs in 0.5.0, run by a model.

## How it showed

A flood through another port was not counted, with `full`.

## Cause

A replica stands back from a whole exporter once any of its samples is held.

## Fix

None yet. Send all of a router's ports to the same replicas.

## Test

Its script in tests/open.

## Tried

I kept prints, and stood back, for each port. That cured it, but caused [1091 and 1096](1091-ports-count-twice.md), which need only a router with two collectors. So I took it out. Left to try: stand back from the whole exporter, and take back those ports that a slow, bounded round of prints shows nobody to hold.
