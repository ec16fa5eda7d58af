# 6602. A cut-off actor that gets a longer linger late ends everyone's ban

Status: fixed

## Found by

The outside check of the changes to bans since release 0.9.1, run by a model.

## How it showed

Its kind is "loss". A new linger applies to the bans that stand, and an actor that is merely behind suspends none (docs/actions.md).

Add any prefix. A flood gets a ban with a linger of 20 s. Cut actor 2 off from the other actors, but not from the witnesses. The others reload a linger of ten minutes, and actor 2 does so 25 s later. Heal the cut.

Expected the blackhole to stay. It stood during the cut, and was withdrawn when that healed. It showed in 2 of 2 runs, and the control passed. Release 0.9.1 passes.

## Cause

Read in the code. `are_rules_agreed` in wishes.cpp trusts a lone actor whose rules or prefixes have ever changed, if the witnesses answer it. They pass on only applied rules, and not reloaded ones. So it notes lifts in the others' wishes.

## Fix

The witnesses' answers vouch for a lone actor's rules only if every actor that it does not hear is also silent as a publisher, while it hears its own updates. An actor that still publishes may have reloaded, and notes its own lifts.
The first fix went by the number of actors, and left the bug for two. For three, a change of prefixes still made the lone actor trust its rules for 3 s. Now only a change of rules does that.

## Test

A unit test, which went with the lifts, failed on the first fix, for two actors and for three. Earlier tries at a unit test passed on unfixed code, since the lone actor had proved the flood too, and the others kept that wish.
Since [leases](../bans-as-leases.md), rules lift no ban, so its test on real processes is gone.

## Cost

Take an actor that is cut off while the others are at work. If a shorter linger ends a ban there some time after its reload, a longer one can bring that ban back there until the cut heals.
