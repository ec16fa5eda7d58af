# 1337. An unbanned flood is banned again when its ingress dies and it moves

Status: open

## Found by

The outside check of the fixes to bans and sFlow, run by a model.

## How it showed

The ingress of an unbanned flood was killed, and the flood showed at another 3 s later. It was banned, in 4 runs of 4. In 0.5.1 the unban held.

## Cause

It came with the fix of [1212](1212-next-flood-passes-for-unbanned.md), which bans a flood that begins elsewhere while the last one's ingress is dead. The two look alike, but for the length of the gap.

## Fix

None has been tried. A longer wait while the ingress is silent would cover the time that routing takes.

## Test

The case `flood_moves` of `tests/open/cases/unbans_misplaced.py` is expected to fail.
