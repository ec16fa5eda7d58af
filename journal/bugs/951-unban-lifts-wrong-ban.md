# 951. Unban lifts the wrong ban

Status: fixed

## Found by

A model, using the page in a browser.

## How it showed

A double click lifted two bans, and a click just after a refresh lifted the neighbour's.

## Cause

The rows move as bans and alerts come and go, and one click was an order.

## Fix

Unban opens a dialog that names the address. It does not move, and ignores the second half of a double click.

## Test

`test_page_slow.py`, with real presses.

## Cost

Unban takes two clicks.
