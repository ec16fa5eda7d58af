# 4942. A report stays on the screen after its token is revoked

Status: fixed

## Found by

The outside check of past attacks and the page, run by a model on release 0.9.0, with the script `records/report_outlives_revoked_token.py`.
Its kind is "security", and it needs plain use.

## How it showed

Open an attack's report on the page. Remove that token, and apply.

The page should show only the form for a token. The report stays on top of it. No new data is shown. It showed in 2 of 2 runs.

## Cause

`showView` in src/detector/node/page/page.js hides `main`, and both dialogs are outside it. This was read in the code.

## Fix

Losing the token closes every dialog, and hides the line of outcomes.

## Test

`test_a_sum_has_packets_and_neither_a_search_nor_a_report_outlives_its_cause` in `tests/cluster/test_page_marks_slow.py`, in Chromium.

## Cost

None.
