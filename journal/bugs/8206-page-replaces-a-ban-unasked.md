# 8206. A ban on the page replaces a timed one without a word

Status: fixed

## Found by

Ordinary use of release 0.9.2, by a model.

## How it showed

The earlier ban became endless and lost its reason.

## Cause

An order replaces the one before it, and the form had no time or reason.

## Fix

The form has both. It looks for an earlier order of that prefix, and asks first, naming its end, author and reason.

## Test

`test_an_order_names_whole_dates_and_replaces_another_only_when_told_to`, in a browser.
