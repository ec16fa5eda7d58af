# 4941. Later pages of past attacks stay "active" under a green badge

Status: open

## Found by

The outside check of past attacks and the page, run by a model on release 0.9.0, with the script `records/later_pages_stay_active.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

During 25 floods, turn to the second page of attacks. End the floods, and wait 20 s.

The rows should end, or be marked as old. All five say "active", and the badge says "Fresh". It showed in 3 of 3 runs.

## Cause

The timer in `startAttacks` in src/detector/node/page/attacks.js loads nothing unless the first page is shown. This was read in the code.
