# 2235. A replica whose room for early updates is full barely catches up on a path that reorders

Status: fixed

## Found by

The outside check of the record of clients' requests, run by a model, as its find 1402.

## How it showed

A replica was cut off for 0.8 s in a burst of about 8 MB/s, and returned over a path of 15 ms with 2 ms of jitter. It then applied about 35 updates a second, and was not exact after 12 s (P3).
Its answers were stale, and its status said that it was behind.

## Cause

A full room dropped the update that came, though it was the next but one, and kept those that were thousands ahead. So of each answer only the one or two updates that came in order were applied.

## Fix

When the room is full, an update displaces the latest ones of its stream. Witnesses and aggregators share that code.

In 11 episodes of the finder's script, the replica then applied 2,000 to 3,800 updates a second, and was exact 4.5 to 9.9 s after the drain. That was still over P3's second.

A trace of the simulator showed the window at its least, 32 updates, throughout. There were three causes. Each row includes those above it, and gives what was still missing after a second, of 3,364 updates.

| cause | cure | missing |
| --- | --- | --- |
| An answer's end overtook its updates, which then counted as lost. | Wait up to 5 ms for them. | 1,924 |
| The answer to an expired request filled the next one at once. Beside that round trip, every true one looked like a queue. | Time only an answer's end, which names its request. | 1,428 |
| Timeouts on the longer path had halved the window four times, and it grew by a quarter in a round trip. | After mere silence it doubles, back to the size that the link had carried. Late updates count for the answer that has ended. | None |

The finder's script was not run again.

## Test

`Ledger.AFullRoomTakesTheUpdatesThatAreNextInTurnInAnyOrder`, which failed without the fix. So did `CatchingUp.AReplicaCatchesUpWithinASecondOnAPathThatReorders`.

## Cost

An update that is displaced must be fetched again.
