# 4008. A restarted replica lacks its routers' templates

Status: open

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

A restarted replica is blind to a router until it repeats its templates. A `sampling` that is too high bans.
