# 1274. Spans of 20 to 100 ms hid short floods under a false sure rate

Status: fixed

## Found by

The outside check of the record of requests, run by a model.

## How it showed

A client reported every 30 ms, with that span. Seven of ten floods of 1.15 times the limit for 30 ms were missed while detection was `full`. With spans of 100 ms, all floods of three times the limit were missed, and the sure rate stayed at 1.15.

## Cause

Counts are spread evenly over their span, which thins a short flood. Only spans of over 100 ms were reported.

## Fix

A span of a call, or of an adder's mark, is now signalled as an adder's undated counts are, which raises the sure rate. Past 40 ms the meters would doubt the counts themselves, so the replica is reported as silent instead.

## Test

`test_a_span_that_thins_short_floods_is_reported` fails without the fix. The finder's script passes.

## Cost

A cluster with such a client no longer calls its detection `full`.
