# 16203. A moving carpet makes an actor grow without bound

Status: fixed

## Found by

A tester, which was a model, in release 0.13.0.

## How it showed

Each second, 4,000 new hosts passed their limit for a moment. The actor grew by 20 to 45 MiB a second, and floods of 100 times the limit waited up to 19 s for a ban. For 30 s after the carpet, `status` found nothing wrong while the actor's thread was still full.

## Cause

Every flagged subject got a chronicle, and kept it and its case until the recorder had served it several times. The recorder serves 64 in a turn. Each turn also walked all cases and streams, so the more there were, the fewer were served. A profile had over a quarter of the process's time in the trees of those tables. `status` watched only the queue of looks, and not that of records.

## Fix

The recorder [refuses small floods when it is full](../room-for-records.md). The three tables are hashed. `status` reports a recorder that is 2 s behind, and counts the attacks that got no record.

## Test

`Recorder.ACarpetThatItCannotKeepUpWithLeavesRoomForLargerFloods`. In the tester's script the actor had 1,355, 2,397 and 3,497 MiB after 30, 60 and 90 s. It now has 543, 676 and 689 MiB.
