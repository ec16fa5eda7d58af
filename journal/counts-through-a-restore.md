# Held counts outlast a restore

A restore makes every replica start again, which dropped all that it had not saved ([16604](bugs/16604-restore-drops-held-counts.md)). An operator restores during an outage, which is just when replicas hold the most.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Refuse while a replica holds counts | Under live traffic it always does, so a lost shard could not be restored until every other was mended. |
| Let the replica put off its restart until the spared shards have saved | The restored shard would stay without it for as long as another is down. |
| Replace only the restored shard's machines | Prefixes, bans, grants and alerts all assume one history in a run. |
| **Pass the counts to the next run** | The restart is within one process, so nothing is stored. |

| where they wait | what becomes of them |
| --- | --- |
| Held back by key | They go to the same prefix's key in the next run, whose keys are unconfirmed. If the restore has changed a meaning, they move as any starting replica's do. |
| In updates that are not known to be saved | The next life offers them under their old ids, as it does an earlier life's, so none counts twice, until [a witness calls them saved](bugs/21001-restore-hides-unsaved-updates.md). In a restored shard they are dropped: their ids mean nothing there, and a backup from a replica may have them. |
| Before a router's lapsed grant | They are left out, and their packets are logged. |

## Two wrong guesses

We first carried only the first two. The tester's script then passed, with 808,000 of 808,000 packets. But with all three folders lost for 10 s, 251 of 1,001 samples came through, since a grant lasts 3 s and all later samples wait in front of it.

We then let the replica count those if the router had no standby, no rival signalled it, and no revision had come since the witnesses' last word. But the replica cannot see a move from which it is cut off, and [a tester got 3,500 packets for 2,500](bugs/21006-restore-counts-a-moved-router-twice.md).
We took that out, since a doubled count is worse than a logged loss. In one run each of the same 10 s outage, 1,000 of 1,100 packets came through with it, and 250 without.

An exact rule needs the word of every replica that could have taken the router. `restore` might collect that, and name the routers that nobody else has held. That was not built.

## What is left

A replica that the command cannot reach must be restarted by hand, and loses what it holds, as does one that takes over 15 s to end its run. Flow records that wait for a template are not passed on.
