# 4002. Moving an input to an overlapping interface loses traffic

Status: open

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

Moving an input to an interface that sees the same packets loses a fraction of a second.
