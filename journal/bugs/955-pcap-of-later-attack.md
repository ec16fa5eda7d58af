# 955. An older alert's button gives a later attack's packets

Status: fixed

## Found by

A model, using the page in a browser.

## How it showed

The row of an attack on .7 downloaded packets to .99.

## Cause

The call gives a prefix's latest attack.

## Fix

Only the prefix's latest alert has the button.

## Test

`test_page_slow.py`.

## Cost

None.
