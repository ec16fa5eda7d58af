# 5013. One flipped bit in the history keeps a replica from ever being ready or banning

Status: fixed

## Found by

The outside check of limits and exhausted resources, run by a model on release 0.9.0, with the script `stress/flipped_bit_in_history_blocks_replica.py`.
Its kind is "hang", and it needs one fault.

## How it showed

Flip one bit in one line of a stopped actor's file `attacks`, so that its version reads 7. Start it.

The line is skipped. The replica was not ready after 30 s, and as the only actor it took no ban, in 2 of 2 runs.

## Cause

Read in the code. With no checksum, `AttackHistory::load` cannot tell damage from a later format, and `TrafficReplica::activate` then refuses to act at all. `BoardFile::read` does the same.

## Fix

Each line of the file `attacks` has a CRC-32, which is checked before its version. A damaged line is skipped, and reported for ten minutes. Only a line with a sound checksum can claim to be a later release's. Lines of earlier releases have none, so their fields and rates are checked as they load, and the file is rewritten at the next attack.

## Test

`StoredHistory.EveryFlippedBitIsReportedAndSpoilsOnlyItsLine` flips each bit of a line in turn.

## Cost

The file has version 4, and each line is 17 bytes longer.
