# Saving after two disks are lost

## The problem

One witness is down for longer than the rings last. The folders of the other two are emptied, and all three are started, as the guide
says. They recover to the old folder's state. Every running publisher is far beyond that, so each stream has a hole whose bodies nobody keeps. A
witness took snapshots only from witnesses, which had nothing more. Nothing was saved again, and `status` pointed at the disks.

The updates were not really lost. Every replica that takes updates, and every aggregator, had them in its totals.

## Options

| option | why not |
| --- | --- |
| Draw a new identity whenever two folders are empty, so that running nodes are refused by name. | It throws away totals that still exist, and forces a restart where the third folder was current and nothing was lost. Two old backups are not empty, and would be missed. |
| Only name the step: restart everything. | A rolling restart does not work. A restarted replica takes its snapshot from one that has not restarted yet, and is again ahead of the witnesses. |
| Let witnesses always take snapshots from replicas. | Two witnesses can then each fold in something that the other lacks. The model finds that in 19 steps with one old disk (`NO_LOSS_PROOF`). |
| **Prove the loss, and then let one witness take a replica's snapshot.** | Chosen. |

## The proof

A witness has a sign that an update was saved: a subscriber answers that its body is gone, or the publisher's later updates say how far it has seen
the stream saved. If both other witnesses then give vectors without it, all three deny a saved update. The model's property `fresh` says that not
even two can while only one disk is lost. So the rule never fires within the promises, and changes none of their proofs.

"Then" needed a number in each request for a vector, because an answer may have been captured before the sign. The rule looks at no
folder, so it serves for empty, old and damaged ones alike.

Only witness 0 fetches. It stops as soon as it has the update, since every snapshot that it installs abandons the image that it is making for
the other two.

Where no node has the totals, as with replicas that only publish, the same proof puts the step into `status`. Restarting them in any order is then
enough, because there is no snapshot left to spread.

The simulator's checkers assume one lost disk, so the three tests run real nodes (`TwoFoldersLost`). On 0.3.0 they had not finished after 100 s.
They now take 1 to 3 s. Six more trials used 12 replicas of the program, with and without aggregators, with empty folders and with old backups, and with replicas
that restarted while the witness was down. Each time `status` was clean within 0.5 s, and the totals were exact.
