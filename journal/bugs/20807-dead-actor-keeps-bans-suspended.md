# 20807. After a restore, one dead actor keeps the bans that the others have suspended

Status: open

## Found by

The outside check of the operator's tools, run by a model as tester on 03ff59f0. Its kind is "promise", and it needs several faults.
It breaks P11. docs/responses.md says that after a restore the bans by hand "that an actor's folder has return by themselves".

## How it showed

One address was banned by hand before a backup, and one after it. The cluster stopped, the witnesses lost their folders, and one of three actors stayed down. The backup was restored.

Both other actors had both bans in their folders, yet 40 s later both were suspended and had no route. It showed in 2 of 2 runs. With the third actor, both returned.
`status` did name the suspended bans and the remedy. But `restore` said nothing of them, and `bans` gave two false causes: that "only a restored backup has" a ban which is not in the backup, and that the actor is cut off from the witnesses.

## Cause

It was read in the code. `Coordinator::settle_restore` waits until every actor answers, since one might be alone in knowing of an unban.
`OrderSet::is_suspended` holds back every ban from before the restore until then. An unban that only the dead actor has cannot have been confirmed.

## Fix

Only the words are mended. `bans` no longer gives the two false causes, and the manual says that every actor is needed.

To settle with most actors was weighed, and not built. An unban takes effect at one actor even while the others are down, and after a restore that actor's folder is its only record.
The two that run cannot tell whether the dead one has such an unban. To go on would blackhole a host that the operator has freed, which `Orders.AfterARestoreAFolderThatMissedAnUnbanRevivesNoBan` forbids.
That unban was never confirmed, so P11 alone would allow it, and this is a choice and not a proof. `tallycast ban --suspended` ends the wait.

## Test

`tests/open/cases/operations/dead_actor_keeps_bans_suspended.py` is expected to fail.
