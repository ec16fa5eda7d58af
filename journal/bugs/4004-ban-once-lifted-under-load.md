# 4004. A ban was once lifted under load

Status: open

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

`test_unread_keys` lifted a ban once under load. It was never traced.
