# 5002. One flipped bit in one actor's file bans an address that had no traffic

Status: fixed

## Found by

The outside check of limits and exhausted resources, run by a model on release 0.9.0, with the script `stress/flipped_bit_bans_neighbour.py`.
Its kind is "wrong", and it needs one fault.

## How it showed

Flood 10.0.5.7. Stop one actor of three, flip one bit in its file `bans` so that its wish reads 10.0.5.6, and start it.

Only 10.0.5.7 is banned. The cluster banned 10.0.5.6 too, in 2 of 2 runs.

## Cause

Read in the code. `BoardFile::read` trusts any line that parses, and `Coordinator::restore` merges its wishes as proved.

## Fix

Each line of `bans` has a CRC-32, which is checked before anything else. A bad line is left out and reported, and the file is written anew. What is left is like an old folder, which the other actors and the witnesses bring up to date. A file that cannot be read is reported, tried again and never replaced.

## Test

`BoardFile.NoFlippedBitChangesWhatItSays` in tests/unit/act/storage_test.cpp, and `test_an_actor_reports_a_damaged_or_unreadable_file_and_keeps_the_ban` in tests/cluster/test_named_orders.py.

## Cost

The file and the actors' messages have version 5. A file of an earlier release has no checksums, so it is trusted once and then rewritten.
