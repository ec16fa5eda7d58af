# 954. The page shows zero traffic as fresh

Status: fixed

## Found by

A model, using the page in a browser.

## How it showed

With the aggregators dead the page showed "Fresh" and no traffic, and with only `/v1/alerts` hung, no alerts.

## Cause

`/v1/top` gave zeros without a survey, and each answer of it cleared the failure of the other call.

## Fix

`/v1/top` now refuses, and the page then shows its figures as unknown. The badge keeps a failure of either call until that call succeeds,
and a blind replica's empty list reads as unknown.

## Test

`test_page.py` covers a lost replica. No test hangs one call alone.

## Cost

None.
