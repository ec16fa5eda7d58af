# 4939. The pcap button of a sum's alert asks for the prefix "null"

Status: fixed

## Found by

The outside check of past attacks and the page, run by a model on release 0.9.0, with the script `records/sums_pcap_button_asks_for_null.py`.
Its kind is "promise", and it needs plain use.

## How it showed

Pass a group's `sum_pps`, and press pcap on the alert.

The page should save a file. It says that "null" is not a prefix. It showed in 2 of 2 runs.

## Cause

`alertRow` in src/detector/node/page/page.js passes `alert.prefix`, which is null for a sum. This was read in the code.

## Fix

For a sum, the page looks up its latest attack in the history, and asks for that one's packets by name.

## Test

`test_a_sum_has_packets_and_neither_a_search_nor_a_report_outlives_its_cause` in `tests/cluster/test_page_marks_slow.py`, in Chromium.

## Cost

One more call for such a download.
