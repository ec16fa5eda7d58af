# 4001. A flag comes late through two opposite queues

Status: open

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

A flag comes up to 1.25 s after its flood, with unsynchronised clocks and two opposite queues.
