# 1336. With most actors away, an unban of all keeps a later flood from being banned

Status: fixed

## Found by

The outside check of the fixes to bans and sFlow, run by a model.

## How it showed

One of two actors was dead, and an ingress was down. `unban --all` was confirmed. A flood on a host that had never been banned began 1 s after the ingress returned, and was not banned in 20 s, in 3 runs of 3. Release 0.5.1 banned it.

## Cause

It came with the fix of [1313](1313-actor-back-from-cut-undoes-unban.md). An actor that hears no majority takes any unban from its blind spell for one of this flood, though here it took the order itself.

## Fix

It goes on waiting only for an unban that it knows from the backup alone. One that it took itself, or heard from another actor, came with the
wishes that it voids. The same holds for the unban of one address.

One case cannot be known, and is as the fix of 1313 left it: another actor took the order out of this one's hearing, while this one was blind,
and they are still apart. A flood that shows just as sight returns is then left to the other side.

## Test

`OneThatALoneActorTookWhileAnIngressWasAwayHoldsForNoLaterFlood` in `tests/unit/act/unbans_test.cpp`, and
`test_an_unban_of_all_at_a_lone_actor_holds_for_no_later_flood` in `tests/cluster/test_moved_floods_slow.py`. Both fail without the fix.
In the finder's case the flood is now banned after 3.1 to 3.2 s, in 3 runs of 3.

## Cost

An actor that is cut off from the others and from an ingress may take an unban of all that lifts a ban which only they know. If it then sees that
flood before it hears them, it bans it until it does. This follows from the code, and was not run.

## Ended in 0.7.0

An unban is now an exemption for a stated time, so nothing decides whether two floods are the same: [orders-in-the-register.md](../orders-in-the-register.md). `tests/unit/act/exemptions_test.cpp` and `tests/cluster/test_hidden_floods_slow.py` test that.
