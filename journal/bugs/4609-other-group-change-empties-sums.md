# 4609. A change to one group's members makes every other sum forget its traffic

Status: fixed

## Found by

The outside check of flags, run by a model on release 0.9.0, with the script `flags/other_group_change_empties_sums.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Give a sum a window of 10 s, and 1.5 times its limit for 11 s. Halfway, use `apply` to add a prefix to another group with a sum.

The flood should be flagged. No replica flags it, and status says `full`. It showed in 2 of 2 runs.

## Cause

`State::take_table` in src/protocol/fast/meter/meter.cpp moves all sums to new cells when the one digest of all members changes. This was read in the code.

## Fix

Each sum has a key of its own for its cells, which it keeps while it has all of its former members.

## Test

`ChangedSums.ASumKeepsItsTrafficWhenOthersChange`.

## Cost

A record of a sum costs one look into a hash table.
