# 4019. A starting replica saves traffic under another prefix

Status: open

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

Traffic is saved under another prefix. The manual of 0.9.0 excused this by the assumption that begins "A starting replica knows the added prefixes".
