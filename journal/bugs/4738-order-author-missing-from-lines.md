# 4738. The JSON lines lack the author and reason of orders that meet an automatic ban

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/order_author_missing_from_lines.py`.
Its kind is "promise", and it needs plain use.

## How it showed

Ban a flood's victim by hand, with a reason. Lift another victim's ban by the unban of its /24, with a reason.

Expected a line with each reason. The first order, which made the ban permanent, left no line. The second host's `unban` line had no `by` or `reason`. It showed in 2 of 2 runs.

## Cause

Read in the code. `is_outdated` (bans/notifications.cpp) ignores a change of `by_hand`, and `unbanned_at` looks only for an order on the same prefix.

## Fix

An order that is newer than its prefix's last line gets a `ban` line. An unban's author is looked for among the exemptions around the prefix too.

## Test

`OrdersThatMeetAFloodsBanAreLoggedWithTheirAuthors` in tests/unit/act/notifications_test.cpp.

## Cost

A prefix may have two `ban` lines in a row.
