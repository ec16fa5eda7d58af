# 4945. One long reason pushes every ban's routes and end out of sight

Status: fixed

## Found by

The outside check of past attacks and the page, run by a model on release 0.9.0, with the script `records/long_reason_hides_columns.py`.
Its kind is "promise", and it needs plain use.

## How it showed

Ban an address with a reason of 150 characters and no space, such as a link. Open the page in a window of 1,240 pixels.

The table should fit. It ends at 1,782 pixels, and must be scrolled sideways. It showed in 2 of 2 runs.

## Cause

`#bans td` in src/detector/node/page/page.css has no `overflow-wrap`. This was read in the code.

## Fix

The column of reasons may break anywhere.

## Test

`test_bans_are_found_by_address_and_fit_the_window_and_a_doubt_about_one_stays` in `tests/cluster/test_page_marks_slow.py`, in Chromium.

## Cost

None.
