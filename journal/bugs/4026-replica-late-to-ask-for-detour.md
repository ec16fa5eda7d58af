# 4026. A replica is late to ask for a detour

Status: open

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

A replica was late to ask for a detour, in one seed of 51,000.
