# 6042. After an upgrade, a late ingress undoes confirmed changes of prefixes

Status: open

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

- **Kind:** loss. **Needs:** one fault.
- **Promise:** A change of prefixes that exits with 0 is saved, and the register is linearizable.
- **Steps:** Upgrade a cluster of 0.6.1 while the ingress with the latest change file is down. Add the prefix that is not counted, as `status` advises. Add another and retire it. Then start that ingress.
- **Expected / got:** Publishes should get 200 for the added prefix and 404 for the retired one. They get 404 and 200. It showed in 3 of 3 runs. The control passes.

## Cause

`ChangeFile::later_import` in src/detector/prefixes/change_file.cpp applies every line past `lines_imported`, even if a command has changed that key since the upgrade. This was read in the code.

## Test

`tests/open/cases/operator/late_change_file_undoes_add.py`
