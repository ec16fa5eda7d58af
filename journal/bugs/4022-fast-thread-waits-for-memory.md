# 4022. The fast thread waits for memory

Status: open

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

A replica flags nothing for a second while its fast thread waits for memory.
