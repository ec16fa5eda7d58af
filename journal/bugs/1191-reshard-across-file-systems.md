# 1191. `reshard` and `renumber` fail across file systems

Status: open

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

With one witness's folder on another file system, both ended with "Invalid cross-device link", and left a stray folder. No total was lost.

## Cause

This was read in the code, and not traced. `Rebuild` makes every new folder beside that of witness 0, and then renames each to its place.

## Fix

None has been tried yet.

## Test

`open.1191` in `tests/open`, which is expected to fail.
