# 956. A ban that is shown as failed takes effect later

Status: fixed

## Found by

A model, using the page in a browser.

## How it showed

With the replica paused, a ban ended in "signal timed out", and was carried out on resuming.

## Cause

Every error read as a refusal.

## Fix

The page says that it is waiting, and calls the outcome unknown unless the order was refused.

## Test

`test_page_slow.py`.

## Cost

None.
