# 1040. An ingress that restarted within 300 ms hid a flood, with `full`

Status: fixed

## Found by

The outside check of clients and inputs in 0.5.0, run by a model.

## How it showed

30 ms at 50 times the limit were missed, and nothing was reported.

## Cause

The time between two runs was noted nowhere.

## Fix

An absence of up to a second is reported as a gap. A longer one has been reported as a silence.

## Test

`Coverage.AnIngressThatRestartsAtOnceIsReportedAsAGap`. The script that first showed it passes.

## Cost

Detection is `blind` for a second after a quick restart of any replica.
