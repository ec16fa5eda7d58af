# 16805. With regions, the page calls old figures current for 8 s

Status: fixed

## Found by

A tester, which was a model, using the page of release 0.13.0 in a browser.

## How it showed

With paths of 86 and 160 ms, the replica that served the page was stopped with SIGSTOP. The badge said "Current, 21.4 ms" for 8 s.

## Cause

The figures were marked as lost only when their call failed, and a call may take ten times the cluster's usual age more.

## Fix

They are marked as lost once their call has taken its plain limit, which is 1 s for the totals. The call goes on, and its answer is still shown.

## Test

`test_the_figures_turn_grey_when_the_replica_stands_still_however_long_its_calls_may_take` in `tests/cluster/test_page.py`.
