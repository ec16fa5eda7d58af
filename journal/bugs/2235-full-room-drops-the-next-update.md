# 2235. A replica whose room for early updates is full barely catches up on a path that reorders

Status: partly fixed

## Found by

The outside check of the record of clients' requests, run by a model, as its find 1402.

## How it showed

A replica was cut off for 0.8 s in a burst of about 8 MB/s, and returned over a path of 15 ms with 2 ms of jitter. It then applied about 35 updates a second, and was not exact after 12 s (P3).
Its answers were stale, and its status said that it was behind.

## Cause

A full room dropped the update that came, though it was the next but one, and kept those that were thousands ahead. So of each answer only the one or two updates that came in order were applied.

## Fix

When the room is full, an update displaces the latest ones of its stream. Witnesses and aggregators share that code.

In 11 episodes of the finder's script, the replica then applied 2,000 to 3,800 updates a second, and was exact 4.5 to 9.9 s after the drain. That is still over P3's second. It sends about one request in a round trip,
as in [bug 1278](1278-repair-from-a-far-site.md). Why it is slower than the finder's control with no jitter, which took up to 1.9 s for half as many updates, was not traced.

## Test

`Ledger.AFullRoomTakesTheUpdatesThatAreNextInTurnInAnyOrder`, which failed without the fix. `KnownIssues.AReplicaCatchesUpWithinASecondOnAPathThatReorders` is expected to fail. It takes 3 s, with a room that is not full.

## Cost

An update that is displaced must be fetched again.
