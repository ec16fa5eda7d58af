# 4940. The page's search says that no ban matches an address that is banned

Status: fixed

## Found by

The outside check of past attacks and the page, run by a model on release 0.9.0, with the script `records/search_of_bans_misses_banned_address.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Have over 100 bans, among them 10.0.1.0/24 and 2001:db8::7. Search for 10.0.1.7, and for 2001:0db8:0:0:0:0:0:7.

Each search should show its ban. Neither does. It showed in 2 of 2 runs.

## Cause

`drawBans` in src/detector/node/page/page.js compares text, and not addresses. This was read in the code.

## Fix

The search also finds each ban whose prefix overlaps the address or prefix that was typed. Parts of an address still match as text.

## Test

`test_bans_are_found_by_address_and_fit_the_window_and_a_doubt_about_one_stays` in `tests/cluster/test_page_marks_slow.py`, in Chromium.

## Cost

None.
