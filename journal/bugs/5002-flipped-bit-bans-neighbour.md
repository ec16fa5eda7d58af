# 5002. One flipped bit in one actor's file bans an address that had no traffic

Status: open

## Found by

The outside check of limits and exhausted resources, run by a model on release 0.9.0, with the script `stress/flipped_bit_bans_neighbour.py`.
Its kind is "wrong", and it needs one fault.

## How it showed

Flood 10.0.5.7. Stop one actor of three, flip one bit in its file `bans` so that its wish reads 10.0.5.6, and start it.

Only 10.0.5.7 is banned. The cluster banned 10.0.5.6 too, in 2 of 2 runs.

## Cause

Read in the code. `BoardFile::read` trusts any line that parses, and `Coordinator::restore` merges its wishes as proved.
