# 12902. A subject's drops include those of its dry run

Status: fixed

## Found by

[An outside check](../runs/outside-check-policing.md), run by a model.

## How it showed

After a dry run and then real policing, the rows of `status` added up to 334,954 dropped packets, where 302,882 were.

## Cause

A subject had one counter for both.

## Fix

They are counted apart.

## Test

`ADryRunIsCountedApartAndChangesNothingElse` in `tests/unit/service/drop_book_test.cpp`. In the finder's script the counts then agreed.
