# 4009. Some replicas miss added variables and revisions

Status: open

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

A replica that lists its topics cannot read an added variable. Replicas that embed the library do not follow revisions.
