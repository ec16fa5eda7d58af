# 1319. If every actor loses its folder, a flood's ban script is never undone

Status: open

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

The only actor banned a flood through the script, and then started with an empty folder. The unban script never ran, and `status` was silent.
So it was with three actors that all lost their folders.

## Cause

The backup holds only orders, and no record of what the script was told.

## Fix

None has been tried. It needs a new kind of record in the backup, written at each automatic ban. Until then, `tallycast ban` and then
`tallycast unban` of the address run the unban script.

## Test

`open.1319` in `tests/open`, which is expected to fail.
