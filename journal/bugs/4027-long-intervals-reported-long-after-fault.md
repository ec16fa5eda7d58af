# 4027. Long intervals are reported long after a fault

Status: open

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

Replicas still reported `long_intervals` 20 s after the last fault.
