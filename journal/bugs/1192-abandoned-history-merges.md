# 1192. A witness accepts a folder from before a restore

Status: open

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

After a restore, one witness was started on a later backup of the abandoned history. A prefix that had been added since read 107 packets as fresh, where 7 were published. Replicas exited, and did not become ready again. The guide says that such a witness exits.

## Cause

This was read in the code, and not traced. A restore keeps the cluster's identity, and both histories use the same numbers for lives. The check of [807](807-diverged-backup.md) fires only once both sides have dropped their bodies. Until then, repair merges them.

## Fix

None has been tried yet.

## Test

`open.1192` in `tests/open`, which is expected to fail.
