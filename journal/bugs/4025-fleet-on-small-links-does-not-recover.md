# 4025. A fleet on small links does not recover

Status: open

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

A large fleet on links that are too small collapses, and does not recover in 20 s (fleet-storms.md). It was not tried again on the new design.
