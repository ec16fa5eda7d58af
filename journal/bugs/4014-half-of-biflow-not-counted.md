# 4014. Half of a biflow is not counted

Status: open

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

Half of the traffic is not counted, often with no report. The manual of 0.9.0 excused this by the assumption that begins "A biflow follows".
