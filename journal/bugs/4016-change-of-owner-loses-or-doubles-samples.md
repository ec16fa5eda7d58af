# 4016. A change of owner loses or doubles samples

Status: open

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

Samples are lost or count twice. The manual of 0.9.0 excused this by the assumption that begins "A router that changes its owner", "A change of owner stays", "A replica from which you force".
