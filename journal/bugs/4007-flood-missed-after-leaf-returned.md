# 4007. A flood was missed after a leaf returned

Status: open

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

One flood of 2,286 was missed just after a leaf returned. It was never traced.
