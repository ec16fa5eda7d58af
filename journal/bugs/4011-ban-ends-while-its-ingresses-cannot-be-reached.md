# 4011. A ban ends while its ingresses cannot be reached

Status: open

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

A ban ends during its flood. The manual of 0.9.0 excused this by the assumption that begins "The ingresses that carry a banned flood".
