# 953. A wrong token can lock the tab

Status: fixed

## Found by

A model, using the page in a browser.

## How it showed

A token in curly quotes gave "this replica does not answer", and no form.

## Cause

The browser refused the header, with the same error as for a lost connection.

## Fix

A token with characters that none has is refused like any wrong one.

## Test

`test_page.py`.

## Cost

None.
