# 4943. A second order's success replaces the warning that the first is not confirmed

Status: open

## Found by

The outside check of past attacks and the page, run by a model on release 0.9.0, with the script `records/later_outcome_hides_unconfirmed_order.py`.
Its kind is "promise", and it needs one fault.

## How it showed

Ban an address on the page while two witnesses are paused. Resume them, and ban another.

The warning should stay until it is dismissed or settled. Only the second order's success is shown. It showed in 2 of 2 runs.

## Cause

`attempt` and `order` in src/detector/node/page/page.js write every outcome to one line. This was read in the code.
