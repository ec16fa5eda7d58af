# 957. Smaller faults of the page

Status: fixed

## Found by

A model, using the page in a browser.

## How it showed

A large new flood got no row behind 20 older ones, or later behind 1,000. Messages went out of date, a long name overflowed, and the browser's own
errors were shown. The number of ended alerts stopped at 1,000.

## Cause

The page asked for the oldest alerts, and worded outcomes in the present.

## Fix

`/v1/alerts` takes `keep=largest`, which the page uses, and counts every alert that has ended. Outcomes are dated, names wrap, and errors are the
page's own.

## Test

`test_page_slow.py`, for the row among 1,100 alerts and for the count.

## Cost

One more parameter.
