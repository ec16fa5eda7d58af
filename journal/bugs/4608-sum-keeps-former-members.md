# 4608. After a group's members change, its sum adds the old members to the new

Status: fixed

## Found by

The outside check of flags, run by a model on release 0.9.0, with the script `flags/sum_keeps_former_members.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Two prefixes each get 0.7 of `sum_pps`, in counts of 10 s. Use `apply` to replace one by the other in the group.

No alert should come, since the sum is 7,000 pps under both files. Every replica flags it at over 10,000. It showed in 3 of 3 runs.

## Cause

`State::take_table` in src/protocol/fast/meter/meter.cpp gives the sums new cells. `Judge::set_table` keeps their evidence, because the name and the limit are the same. This was read in the code.

## Fix

A sum keeps its cells and its evidence only if it still has all of its former members. `Table::continues` decides both.

## Test

`ChangedSums.ASumForgetsTheTrafficOfFormerMembers`.

## Cost

A meter keeps each sum's keys. A sum that loses a member is measured anew.
