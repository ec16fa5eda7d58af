# 957. Smaller faults of the page

Status: partly fixed

## Found by

A model, using the page in a browser.

## How it showed

A large new flood got no row behind 20 older ones, messages went out of date, a long name overflowed, and the browser's own errors were
shown.

## Cause

The page asked for the 20 oldest alerts, and worded outcomes in the present.

## Fix

It ranks up to 1,000 active alerts by size and shows the largest. Outcomes are dated, names wrap, and errors are the page's own. Past 1,000
active alerts a new one still has no row, since `/v1/alerts` lists the oldest first.

## Test

`test_page_slow.py`, for the row.

## Cost

None.
