# 4006. Stale answers go unnamed under extreme load

Status: open

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

At a load of 500, nothing named a replica's stale answers (script 117).
