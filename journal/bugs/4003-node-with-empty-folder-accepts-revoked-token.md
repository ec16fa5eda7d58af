# 4003. A node with an empty folder accepts a revoked token

Status: open

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

A node with an empty folder accepts a revoked token.
