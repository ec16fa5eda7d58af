# 5012. One flipped bit at one actor makes the list of attacks fail at every replica

Status: fixed

## Found by

The outside check of limits and exhausted resources, run by a model on release 0.9.0, with the script `stress/flipped_bit_hides_all_attacks.py`.
Its kind is "hang", and it needs one fault.

## How it showed

Stop one actor of three. Flip one bit in its file `attacks`, so that `step_ms` reads `step_mr`. Start it.

The list, which two actors have whole. All three replicas answered 500, "key 'step_ms' not found", in 2 of 2 runs. The error names no node and no file.

## Cause

Read in the code. The lines have no checksum, and `has_every_field` checks only some names. `packets_in` throws inside `merge_attacks` at the replica that was asked.

## Fix

Each line of the file `attacks` has a CRC-32, which is checked before its version. A damaged line is skipped, and reported for ten minutes. Only a line with a sound checksum can claim to be a later release's. Lines of earlier releases have none, so their fields and rates are checked as they load, and the file is rewritten at the next attack.

## Test

`StoredHistory.EveryFlippedBitIsReportedAndSpoilsOnlyItsLine` flips each bit of a line in turn.

## Cost

The file has version 4, and each line is 17 bytes longer.
