# 4943. A second order's success replaces the warning that the first is not confirmed

Status: fixed

## Found by

The outside check of past attacks and the page, run by a model on release 0.9.0, with the script `records/later_outcome_hides_unconfirmed_order.py`.
Its kind is "promise", and it needs one fault.

## How it showed

Ban an address on the page while two witnesses are paused. Resume them, and ban another.

The warning should stay until it is dismissed or settled. Only the second order's success is shown. It showed in 2 of 2 runs.

## Cause

`attempt` and `order` in src/detector/node/page/page.js write every outcome to one line. This was read in the code.

## Fix

Each such warning stays until its Dismiss button is pressed.

## Test

`test_bans_are_found_by_address_and_fit_the_window_and_a_doubt_about_one_stays` in `tests/cluster/test_page_marks_slow.py`, in Chromium.

## Cost

None.
