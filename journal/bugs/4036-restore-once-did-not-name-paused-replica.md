# 4036. A restore once did not name a paused replica

Status: open

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

`test_a_backup_needs_no_ingress_and_a_restore_brings_back_totals_prefixes_and_nothing_later` failed in one whole `./dev test` of a fresh clone, and then passed 12 times alone. `restore` did not name the paused replica 2. It is not traced: either something resumed that process, or the command can miss a silent node.
