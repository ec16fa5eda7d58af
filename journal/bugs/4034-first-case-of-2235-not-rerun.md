# 4034. The first case of 2235 was not rerun

Status: open

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

The case that first showed 2235 was not rerun on real processes after its last fix.
