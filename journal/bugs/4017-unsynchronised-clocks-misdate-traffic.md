# 4017. Unsynchronised clocks misdate traffic

Status: open

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

Bug 4001, and misdated traffic. The manual of 0.9.0 excused this by the assumption that begins "Where clocks are not synchronised".
