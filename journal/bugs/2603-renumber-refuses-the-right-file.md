# 2603. `renumber` refuses the right change file after many returns

Status: fixed

## Found by

A lead from an earlier round of checks, followed up by a model.

## How it showed

With one spare key, one prefix that was retired and added again, and another that stayed retired with a total, `renumber` refused every change file.

## Cause

The cluster records one return for each spare key. Beyond that it cannot tell whether the file lacks one, and refused to forget a retired total.

## Fix

The retired prefixes then stay retired, with their totals, as they already did with no spare keys.

## Test

`test_renumbering_refuses_a_change_file_that_lacks_the_return_of_a_prefix` in `tests/cluster/test_keys.py`, which used to expect the refusal.

## Cost

None.
