# 4015. A router with two agent addresses counts twice

Status: open

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

Two replicas count one router, for good. The manual of 0.9.0 excused this by the assumption that begins "A router has one agent address".
