# 3025. An actor repeats a failed fsync, and trusts the second

Status: fixed

## Found by

A review of 0.6.1, by a model.

## How it showed

One `fsync` of `bans` was made to fail. The file was not written again, and nothing was reported.

## Cause

Linux marks the pages clean after a failed `fsync`, so the next proves nothing.

## Fix

The actor writes the whole file anew, counts `action_sync_failures` and tells `status`.

## Test

`BoardFile.AfterAFailedSyncItIsWrittenAnew`.

## Cost

None.
