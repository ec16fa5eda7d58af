# 8205. The page gives an exemption's end with no date

Status: fixed

## Found by

Ordinary use of release 0.9.2, by a model.

## How it showed

An end that was two days off read as past.

## Cause

The message cut the time of day out of the answer.

## Fix

Every time in a message has its date.

## Test

`test_an_order_names_whole_dates_and_replaces_another_only_when_told_to`, in a browser.
