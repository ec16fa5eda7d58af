# 1337. An unbanned flood is banned again when its ingress dies and it moves

Status: partly fixed

## Found by

The outside check of the fixes to bans and sFlow, run by a model.

## How it showed

The ingress of an unbanned flood was killed, and the flood showed at another 3 s later. It was banned, in 4 runs of 4. In 0.5.1 the unban held.

## Cause

It came with the fix of [1212](1212-next-flood-passes-for-unbanned.md), which bans a flood that begins elsewhere while the last one's ingress is dead. The two look alike, but for the length of the gap.

## Fix

An unbanned flood that vanishes as one of its own ingresses goes out of sight, for a second or more, is the same flood if it shows anywhere within
5 s. That is the 2 s of a lull, and the 3 s that a flood has to show after any blind spell.

After a longer gap it is still banned again. To the actors, that history is the same as the one of 1212, where a ban is right. A longer wait would
only move the error from one bug to the other. A router that dies while its replica lives is no blind spell either, since it looks like one with nothing to send.

## Test

`OneHoldsForAFloodThatMovesToAnotherIngressAsItsOwnDies` in `tests/unit/act/unbans_test.cpp`, and
`test_an_unban_holds_for_a_flood_that_moves_as_its_ingress_dies` in `tests/cluster/test_moved_floods_slow.py`. Both fail without the fix.
The finder's case passes, in 3 runs of 3.

The next flood was still banned, in one run each on the real programs, when another ingress died, when its own died after a lull, and after a gap of 6 s.
`TheNextFloodIsNotTakenForOneThatMovedUnlessItsOwnIngressWasLost` also guards that side.

The case `flood_moves_slowly` of `tests/open/cases/unbans_misplaced.py` has a gap of 8 s, and is expected to fail.

## Cost

If an unbanned flood ends as its ingress fails, and the next begins within 5 s, the next passes for it.
