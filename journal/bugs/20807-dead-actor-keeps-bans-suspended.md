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

None. Either most actors should be enough, or the manual and `bans` should say that all are needed.

## Test

`tests/open/cases/operations/dead_actor_keeps_bans_suspended.py` is expected to fail.
