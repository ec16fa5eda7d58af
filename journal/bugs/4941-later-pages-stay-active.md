# 4941. Later pages of past attacks stay "active" under a green badge

Status: fixed

## Found by

The outside check of past attacks and the page, run by a model on release 0.9.0, with the script `records/later_pages_stay_active.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

During 25 floods, turn to the second page of attacks. End the floods, and wait 20 s.

The rows should end, or be marked as old. All five say "active", and the badge says "Fresh". It showed in 3 of 3 runs.

## Cause

The timer in `startAttacks` in src/detector/node/page/attacks.js loads nothing unless the first page is shown. This was read in the code.

## Fix

A later page is loaded again for as long as one of its rows is active. Its top row stays in place.

## Test

`test_attacks_on_a_later_page_end` in `tests/cluster/test_page_marks_slow.py`, in Chromium.

## Cost

Such a page asks for its list every 5 s.
