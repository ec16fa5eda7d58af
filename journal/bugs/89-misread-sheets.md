# 89. Prefix lists from spreadsheets are misread

Status: fixed

## Found by

A check of release 0.4.0, run by a model.

## How it showed

Bare addresses under `Network,Customer,Broadcast` became /32s, and a row whose first cell was `#4471` was dropped.

## Cause

A bare address was always a host, and a leading `#` was always a comment.

## Fix

Both are refused, with the line and the cause.

## Test

- `PrefixFile.RefusesABadLineWithItsPlaceAndCause` in `tests/unit/ingest/prefix_file_test.cpp`
- `PrefixFile.ReadsASpreadsheetAsItIsMeant` in `tests/unit/ingest/prefix_file_test.cpp`

The finder's scripts were run on 0.5.0 before its later fixes, on a loaded machine. All five scripts passed.

## Cost

Such lists need their lengths written, and a space after the `#` of a comment.
