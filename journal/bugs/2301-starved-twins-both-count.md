# 2301. With sFlow at two starved replicas, both counted for a moment and raised a false alert

Status: fixed

Release 0.7.0 ended it at its root: see [stating-sflow](../stating-sflow.md#owners). The rest describes earlier releases.

## Found by

A model, while it ran the tests on busy cores.

## How it showed

`test_twins_slow.py::test_nor_does_a_pause` raised its false alert in 2 of 9 runs at a load near 70. With 11 copies of its steps and 4 busy loops on 4 cores, it did in 1 of 33 runs
of a build that logged each change of turn. With 12 copies and no loops, it did in none of 24.

## Cause

Two replicas counted at once. It was no burst from the sender or a reader: the alert was at 1.33 times the limit for traffic at 0.7, with shares of 51 and 49 percent.
It began 5 s after the pause had ended. Replica 2 had stood back, and then counted for 0.3 s with no doubt, while replica 1 never stopped. The alert began within those 0.3 s.

So an actor had told replica 2 that nobody held its prints, and its next answer came after its yield had run out. The log does not show why the actor said so. The code has two ways:

1. The actor took a holder for dead after 1.3 s, but the holder's own turn lasted 1.5 s. A holder that called at intervals between the two never doubted.
2. None of the twin's prints is among those that the holder last showed. That is likelier when the holder calls late.

Five more ways were found later, and each was shown in simulated time:

3. The two called different actors, as they do when the first seems silent or is slow.
4. The actor told the holder that it was followed as soon as it had answered the twin, though that answer might be lost.
5. A pause in the middle of a pull made the whole backlog the replica's own.
6. A twin that was too starved to call counted after 3 s, with no sign that its holder was gone.
7. With 3 and 4 mended, a twin said that it stood back in the very call whose answer, from a second actor, let it take over.

## Fix

A hold lasts as long as a turn. A twin takes over only when answers without its holder have come for 1.5 s, and never by time alone. Until then its samples enter the totals and no rate.
Each call says which prints the replica leaves to another, unless it is missing that other. Only that makes a holder followed. A sample is judged by its arrival if that is later than its pull.

Both still count in the cases of [1042](1042-twin-restart-false-alert.md).

## Test

`SharedExporter.NorWhenBothAreStarvedAndCallLate`, and the six tests after it in `twins_test.cpp`. Each failed without its part of the fix. The cluster test is unchanged.
With all but the seventh way mended, it raised its false alert in 1 of 122 runs at a load of 50 to 100. That run logged no calls, so the seventh way is only the likely cause.

With six clusters on two cores that were already overloaded, 3 of 14 runs alerted and the rest timed out. Their logs led to the sixth way. That was not run again.

## Cost

A twin counts about 3.5 s after its holder has died, which is up to a second later. A holder that returns waits one more call of its twin, about 0.5 s. Both are reported as `sflow_shared`.
The call has a new field, `left`. Earlier releases ignore it, and a call without it is read as before.
