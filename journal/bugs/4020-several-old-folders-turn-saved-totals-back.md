# 4020. Several old folders turn saved totals back

Status: open

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

Saved totals go back in silence. The manual of 0.9.0 excused this by the assumption that begins "If several witnesses' folders are old".
