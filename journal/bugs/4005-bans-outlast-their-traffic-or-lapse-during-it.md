# 4005. Bans outlast their traffic, or lapse during it

Status: open

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

Bans lasted about 6 s after their traffic, where the rules give 2. One of the three that were traced has no explanation. In script 906 a ban lapsed for 5 s of its flood.
