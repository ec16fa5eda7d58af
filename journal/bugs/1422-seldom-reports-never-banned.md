# 1422. A flood that a client reports every 3 s or more seldom is never banned

Status: fixed

Release 0.7.0 ended it, by [proving counts with the meters' dated sums](../true-records.md). What follows describes 0.6.1.

## Found by

The outside check of clients in 0.6.0, run by a model. It is what is left of [1333](1333-lumps-of-counts-banned-late.md), and 0.5.1 did the same with a report every 5 s.

## How it showed

A client published four /32s every 3 s with their true span, at 2, 4, 10 and 30 times the limit, for 30 s. Each report raised an alert. Nothing was banned, and `status` did not say so. With a report every 1.5 s, the bans came after 3.2 s.

## Cause

The alert ends after `hold_ms`, before the next report, so each has a case of its own. Its first read of the totals is only a baseline, and already has the report that raised it. So no gain is ever seen.

## Fix

None. A client can report more often than `hold_ms`.

## Test

`tests/open/cases/seldom_reports_never_banned.py` is expected to fail. It passes with `--control`.

## Tried

Carrying a key's first read of the totals over to its next case, for 10 s, was built and run once. The finder's script then saw only the flood of 30 times the limit banned; we did not trace why.
It also banned an innocent host that is not banned today. That one had harmless bursts under two alerts, and an old backlog between them, so it widens [1271](1271-backlog-bans-during-alert.md). It was undone.

A whole fix needs the meters to report dated sums, as 1271 does. That changes the wire, and was not tried. Nor was a problem in `status` for alerts that keep coming back.
