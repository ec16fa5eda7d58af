# 103. The page blackholes a prefix without asking

Status: fixed

## Found by

A check of release 0.4.0, run by a model.

## How it showed

A /24 and Enter blackholed it at once. At 390 pixels the unban button was off the screen, and bans showed no start or end.

## Cause

The page treated a prefix as it did one address, its table did not fit a phone, and bans had no times.

## Fix

The page asks before it bans a prefix, and its buttons stay in view. Bans show `started` and `ends`.

## Test

- `test_the_page_names_the_victim_and_bans_and_unbans` in `tests/cluster/test_page.py`

The case has no script of its own.

## Cost

None was recorded.
