# 4018. An unban withdraws the operator's own route

Status: open

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

An unban withdraws the operator's own route. The manual of 0.9.0 excused this by the assumption that begins "Bans have an ExaBGP to themselves".
