# 2301. With sFlow at two starved replicas, both counted for a moment and raised a false alert

Status: partly fixed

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

## Fix

The first way is closed: a hold lasts 1.5 s, and a `static_assert` keeps it no shorter than the turn. The second is open.

**The false alert remains.** With the fix, the same load raised it in 1 of 33 runs, as before, with shares of 42 and 58 percent, 2.3 s after the pause. That build logged no turns.
With 8 copies and no loops, 32 of 32 passed.

## Test

`SharedExporter.NorWhenBothAreStarvedAndCallLate` counted twice at 19 of its 196 pairs of intervals without the fix, and at none with it.
`SharedExporter.KnownIssueOneAnswerWithNoMatchAndALateCallCountNothingTwice` shows the second way, and is expected to fail. The cluster test is unchanged.

## Cost

An actor takes a dead holder for alive for 0.2 s longer, and a port that the holder lacks is judged 0.2 s later.

## Tried

Nothing else was built, for lack of time. These are left to try:

- Take over only after two answers in a row with no match. A twin whose second call is late would then be in doubt for 3 s after a real death.
- From reading only: the actor tells the holder that it is followed as soon as it has answered the twin. If that answer is late or times out, both count until the next.
- From reading only: `SflowSource::read` judges a whole pull by the time at which it began, so a pause within a pull would count the backlog as the replica's own. The logs had pulls that took datagrams 0.3 s younger than that time, but none that spanned the pause.
