# 4944. The last search's attacks stay under a new search, with no mark

Status: fixed

## Found by

The outside check of past attacks and the page, run by a model on release 0.9.0, with the script `records/old_results_stay_under_new_search.py`.
Its kind is "promise", and it needs one fault.

## How it showed

Block HTTP from the page's replica to one actor. Search for a prefix that was never attacked.

The list should empty, or say that it is waiting. After 1.5 s it still shows another prefix's attack. It showed in 2 of 2 runs.

## Cause

`load` in src/detector/node/page/attacks.js changes nothing until its answer comes, which it awaits for up to 30 s. This was read in the code.

## Fix

A new search empties the list at once, and says that it is searching.

## Test

`test_a_sum_has_packets_and_neither_a_search_nor_a_report_outlives_its_cause` in `tests/cluster/test_page_marks_slow.py`, in Chromium.

## Cost

None.
