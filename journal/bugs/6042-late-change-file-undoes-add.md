# 6042. After an upgrade, a late ingress undoes confirmed changes of prefixes

Status: fixed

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

## Fix

A later copy no longer changes the state of a key that has a record after the first import, since its lines are older than any command.

## Test

`Upgrading.ALongerCopyUndoesNoCommand` in `tests/unit/ingest/change_file_test.cpp`.

## Cost

A third copy cannot change a key that the second has changed. A command that found a prefix as it wanted leaves no record, so a later copy can still change that one.
