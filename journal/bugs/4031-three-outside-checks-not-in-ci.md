# 4031. Three outside checks are not in CI

Status: open

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

`features.py`, `flags.py` and `upgrade.py` in tests/history/ are in no CI stage, and the checks of features, flags and operations pass `no_deadlines=True`. One of them found 3037.
