# 1276. Retries with true times got innocent hosts banned after an outage

Status: fixed

## Found by

The outside check of the record of requests, run by a model.

## How it showed

Three library clients published 0.9 times the limit to 32 hosts, and retried refused calls with their first times. After the switches were down for 3 s, 14 to 32 of the hosts were flagged and banned, in 3 runs of 3.

## Cause

Two bugs met. The retries [lost their times](1272-dated-calls-lose-times.md), which raised the alerts, and another replica's retries then [passed for proof](1271-backlog-bans-during-alert.md).

## Fix

Those two fixes.

## Test

The tests of those two. The finder's script then had no alert and no ban in three outages.

## Cost

Nothing beyond that of those fixes.
