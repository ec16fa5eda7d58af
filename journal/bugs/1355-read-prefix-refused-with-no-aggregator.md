# 1355. With no aggregator, a replica that has fetched the tail still refuses the prefixes that were being read

Status: open

## Found by

The outside check of the fixes to restoring and founding, run by a model.

## How it showed

A prefix was read at a replica that takes sums, and published to once more. The aggregator and two witnesses died. The replica levelled its totals, but gave 503, "behind an earlier answer", for that prefix. No answer is wrong. It is what remains of bug 1233.

## Cause

`GivenTotals::is_ahead_of` needs `own.covers(origin)`, which only levelling with an aggregator establishes.

## Fix

None. A reply names only the height of its vector. One witness may lack a saved update, so neither its vector nor a larger total proves that the replica has all that the earlier answer had (P2).
With today's messages the refusal is the only safe answer. A fix needs replies that name their vectors, which changes the wire.

## Test

`tests/open/cases/read_prefix_refused.py` and `KnownIssues.AKeyThatWasReadIsAnsweredWithNoAggregatorAndOneWitness`, which are expected to fail.
`ALargerTotalIsRefusedWhileOnlyTheDeadHaveAnUpdateThatAnAnswerHad` holds the refusal that any fix must keep.

## Cost

None.

## Tried

After each answer the replica fetched the aggregator's vector, at most every 20 ms, and passed its own totals once they held that. It needed no new message. It was built, run and left out:

- The simulator's case was answered. The finder's script passed its first round, and was refused in the second, in 3 of 3 runs. That was not traced, but the aggregator can always die between a reply and its vector.
- A replica that is read fetched 28 vectors a second while nothing was wrong, each with a row for every past life. That failed `NothingIsFetchedWhileSavingWorks` and `PastLives.EveryRoleRetiresThemSoThatNoRoutineMessageNamesOne`.
  One case of `FramesThatWereHeldUpAreNoSignOfLife` failed too, which was not traced.

Asking the publishers how far they have come proves nothing either, since an update of an earlier life may be saved at any time. Replies that name their vectors were not built.
