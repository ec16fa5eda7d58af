# 5001. One flipped bit in one actor's file lifts a confirmed ban everywhere

Status: fixed

## Found by

The outside check of limits and exhausted resources, run by a model on release 0.9.0, with the script `stress/flipped_bit_lifts_confirmed_ban.py`.
Its kind is "loss", and it needs one fault.

## How it showed

Ban an address by hand. Stop one actor of three, flip one bit of that address in its file `bans`, and start it.

The ban stands, since two actors and three witnesses have it whole. The leader logged an `unban`, and the list was empty and fresh, in 2 of 2 runs.

## Cause

Read in the code. The lines of `bans` have no checksum (`BoardFile::read` in bans/board_file.cpp). The damaged set has seen the order's id but lacks its prefix, so `OrderSet::has_lifted` takes it for lifted. That merges into the other actors and the register.

## Fix

Each line of `bans` has a CRC-32, which is checked before anything else. A bad line is left out and reported, and the file is written anew. What is left is like an old folder, which the other actors and the witnesses bring up to date. A file that cannot be read is reported, tried again and never replaced.

## Test

`BoardFile.NoFlippedBitChangesWhatItSays` in tests/unit/act/storage_test.cpp, and `test_an_actor_reports_a_damaged_or_unreadable_file_and_keeps_the_ban` in tests/cluster/test_named_orders.py.

## Cost

The file and the actors' messages have version 5. A file of an earlier release has no checksums, so it is trusted once and then rewritten.
