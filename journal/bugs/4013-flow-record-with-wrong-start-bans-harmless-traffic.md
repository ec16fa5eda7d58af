# 4013. A flow record with a wrong start bans harmless traffic

Status: open

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

Harmless traffic is banned. The manual of 0.9.0 excused this by the assumption that begins "A flow record states its true start".
