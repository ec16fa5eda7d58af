# 1234. An alert names an allowed address as its victim

Status: open

## Found by

The outside check of the newest fixes, run by a model.

## How it showed

Beside a busy allowed address, the alert and the history named that address, and the attack stayed active over 10 s too long. The ban was right. It is what remains of [77](77-rule-covers-part-of-prefix.md).

## Cause

This was read in the code, and not traced. `Tally::flush` gives the samples of allowed addresses the key of the prefix around them.

## Fix

None has been tried yet.

## Test

`open.1234` in `tests/open`, which is expected to fail.
