# 5006. One flipped bit at one actor makes the sound leader refuse every ban and unban

Status: fixed

## Found by

The outside check of limits and exhausted resources, run by a model on release 0.9.0, with the script `stress/flipped_bit_fails_all_orders.py`.
Its kind is "hang", and it needs one fault.

## How it showed

Ban an address. Stop the last actor of three, and flip one bit in its file `bans`, in the count of the leader's orders. Start it, and give two bans and an unban.

Three times 200. All got 500, "invariant: !has_seen(order.id)", in 2 of 2 runs.

## Cause

Read in the code. The file has no checksum, and `OrderSet::merge` spreads the higher count. `OrderSet::add` (bans/order_set.cpp) then fails its assertion until the leader restarts.

## Fix

Each line of `bans` has a CRC-32, which is checked before anything else. A bad line is left out and reported, and the file is written anew. What is left is like an old folder, which the other actors and the witnesses bring up to date. A file that cannot be read is reported, tried again and never replaced.

## Test

`BoardFile.NoFlippedBitChangesWhatItSays` in tests/unit/act/storage_test.cpp, and `test_an_actor_reports_a_damaged_or_unreadable_file_and_keeps_the_ban` in tests/cluster/test_named_orders.py.

## Cost

The file and the actors' messages have version 5. A file of an earlier release has no checksums, so it is trusted once and then rewritten.
