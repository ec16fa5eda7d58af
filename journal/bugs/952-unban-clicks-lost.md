# 952. Clicks on Unban are lost

Status: fixed

## Found by

A model, using the page in a browser.

## How it showed

One press in six did nothing, and the focus was lost every second.

## Cause

Each refresh replaced every row.

## Fix

Rows and cells that have not changed are kept, and nothing is redrawn while the button is down.

## Test

`test_page_slow.py`, with a press across a refresh.

## Cost

None.
