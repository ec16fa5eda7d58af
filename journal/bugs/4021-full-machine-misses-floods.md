# 4021. A full machine misses floods

Status: open

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

A full machine misses floods: 81 in `backbone`.
