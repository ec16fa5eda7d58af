# 1355. With no aggregator, a replica that has fetched the tail still refuses the prefixes that were being read

Status: fixed

## Found by

The outside check of the fixes to restoring and founding, run by a model.

## How it showed

A prefix was read at a replica that takes sums, and published to once more. The aggregator and two witnesses died. The replica levelled its totals, but gave 503, "behind an earlier answer", for that prefix. No answer is wrong. It is what remains of bug 1233.

## Cause

`GivenTotals::is_ahead_of` needs `own.covers(origin)`, which only levelling with an aggregator establishes.

## Fix

A reply named only the height of its vector, so nothing could prove that a later source had all that the earlier answer had (P2).
With [one history](../one-history.md) a reply names its whole vector, and the last witness or the replica's own totals pass once they hold it.

## Test

`SplitTotals.AKeyThatWasReadIsAnsweredWithOneWitness`, and `test_a_prefix_that_was_being_read_is_answered_with_any_one_witness_left` in `tests/cluster/test_sums.py`.
`ALargerTotalIsRefusedWhileOnlyTheDeadHaveAnUpdateThatAnAnswerHad` holds the refusal that the fix must keep.

## Cost

A reply is longer by one byte for each publisher.

## Tried

After each answer the replica fetched the aggregator's vector, at most every 20 ms, and passed its own totals once they held that. It needed no new message. It was built, run and left out:

- The simulator's case was answered. The finder's script passed its first round, and was refused in the second, in 3 of 3 runs. That was not traced, but the aggregator can always die between a reply and its vector.
- A replica that is read fetched 28 vectors a second while nothing was wrong, each with a row for every past life. That failed `NothingIsFetchedWhileSavingWorks` and `PastLives.EveryRoleRetiresThemSoThatNoRoutineMessageNamesOne`.
  One case of `FramesThatWereHeldUpAreNoSignOfLife` failed too, which was not traced.

Asking the publishers how far they have come proves nothing either, since an update of an earlier life may be saved at any time.
