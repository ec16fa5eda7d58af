# 1319. If every actor loses its folder, a flood's ban script is never undone

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

The only actor banned a flood through the script, and then started with an empty folder. The unban script never ran, and `status` was silent.
So it was with three actors that all lost their folders.

## Cause

The backup holds only orders, and no record of what the script was told.

## Fix

None has landed. `tallycast ban` and then `tallycast unban` of the address run the unban script.

## Tried

The leader also wrote to the backup which hosts had run a ban script, in the room that orders leave, and a host that found such a record of its own ran the unban script.
With that built in, the case below passed in its one run. Without it, it failed.

It was left out because it puts a new kind of record into the stored backup, with no new version, fixture or tested migration, and there was no time to add
and check those. It also has the leader write the backup up to ten times a second while scripts run, which orders may wait for and which no fault test has covered.
And it is only a part of a fix: no ban waits for the backup, so one that began just before the folders were lost is still forgotten.

## Test

`open.1319` in `tests/open`, which is expected to fail.

## Ended in 0.7.0

The witnesses record a ban script before it runs: [orders-in-the-register.md](../orders-in-the-register.md). The test is `ScriptLog.ABanScriptIsUndoneThoughEveryFolderIsLost`.
