# Saving after two disks are lost

## The problem

One witness is down for longer than the rings last. The folders of the other two are emptied, and all three are started, as the guide
says. They recover to the old folder's state. Every running publisher is far beyond that, so each stream has a hole whose bodies nobody keeps. A
witness took snapshots only from witnesses, which had nothing more. Nothing was saved again, and `status` pointed at the disks.

The updates were not really lost. Every replica that takes updates, and every aggregator, had them in its totals.

## The options for 0.4.0

| option | why not |
| --- | --- |
| Draw a new identity whenever two folders are empty, so that running nodes are refused by name. | It throws away totals that still exist, and forces a restart where the third folder was current and nothing was lost. Two old backups are not empty, and would be missed. |
| Only name the step: restart everything. | A rolling restart does not work. A restarted replica takes its snapshot from one that has not restarted yet, and is again ahead of the witnesses. |
| Let witnesses always take snapshots from replicas. | Two witnesses can then each fold in something that the other lacks. The model finds that in 19 steps with one old disk (`NO_LOSS_PROOF`). |
| **Prove the loss, and then let one witness take a replica's snapshot.** | Chosen then. It was not safe, as the second half of this page shows. |

## The proof in 0.4.0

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

## Why that was not safe

The proof was sound, but it came too late. The witnesses recovered first, and looked for a loss afterwards.

- With the aggregators restarted too, a new aggregator proved its totals against the emptied witnesses. A replica that had answered 100 answered as little as 19, in 8 of 13 recoveries.
- With the only holder cut off, the other replicas saved 550 more publishes. Once their bodies were dropped, neither side could take the other's snapshot, and the totals differed for good.
- The advice to restart every replica destroyed the only copy.

## The second set of options

| option | why not |
| --- | --- |
| Always wait for `accept-loss` when two folders are empty. | It is the least code, but it throws away totals that running nodes hold, and misses two old folders. |
| Resume at once, and keep every body until all replicas have been heard. | Answers would be fresh meanwhile, without saved updates. |
| Ask the holders for their vectors. | Replicas that take sums have no vector that covers their answers, and a restarted holder says nothing true. |
| Let each node stop itself when the witnesses lack what it has seen saved. | A replica that takes sums learns of it only after it has gone back. It also needs a rule in every role. |
| **Before recovering, ask every publisher how far it has got, and wait until all of that is here.** | Chosen. |

## The rule now

A publisher that has run throughout knows its last update, and its life's first update names the end of the earlier lives. So when every replica that is not
retired has answered, and the witness covers every answer, nothing that was saved is missing. Nothing is saved meanwhile, so any witness may take a holder's snapshot.
The answer is the last update made, and not the last seen saved, because an aggregator can serve an update before its publisher has the receipts.

A replica that has restarted cannot answer, so then only `accept-loss` ends the wait. It first gives the holders two seconds without progress. Then the cluster takes its
next identity, which each witness works out from the old one. A holder that turns up later is refused by name, and its answers stay stale.

Old folders look whole. Witnesses that recover together therefore ask for 600 ms in any case, and no longer, since a power cut looks the same and must not wait for dead replicas. An answer that is still missing
after both other witnesses are merged proves the loss. A recovered witness that sees a saved update missing at all three for a second recovers again, which is always safe, and so reaches the same proof.

The price is that one folder beside two empty ones no longer starts by itself in a stopped cluster. It cannot be told from a cluster whose holder is cut off. Three tests relied on it.

## What went wrong on the way

- The first version took an empty folder for lost only if another witness remembered its checkpoint. A witness that is stopped just after the first start has not yet written that down, and 2 of 24 runs
  of the test with the cut-off holder hung. A whole folder now shows by itself that both others once wrote the identity.
- A witness that waits must not write. A new log makes a folder whose log was deleted look whole at the next start.
- The model found a false proof in 16 steps with three restarts: one peer recovers after it was asked, and the other then loses its disk. The code already asks a peer again once it has
  recovered, but the model had never needed that rule. It has it now (`NO_ASKING_AGAIN`). The model applies it at once, while the code must hear of it.

## What is left

Two old folders, with every replica that has published since then silent for that time, cannot be told from a power cut. The witnesses then go on, and stop when a holder returns. Three empty folders
are a new cluster. The wait and the new identity are tested on real nodes (`lost_folders_test.cpp`), and are in no model or random seed.
