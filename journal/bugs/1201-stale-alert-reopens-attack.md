# 1201. A stale list of alerts can keep an attack active for good

Status: fixed

## Found by

A model, reading the tracker.

## How it showed

It has not been seen on a running cluster.

## Cause

Once a second the tracker reads the detector's view for peaks. While that view is held it lags, and an alert that had ended was taken as
active again.

## Fix

The refresh passes over cases whose alert has ended.

## Test

None: it needs the view to be held across the end of an alert.

## Cost

None.
