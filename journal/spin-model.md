# A model small enough to search on every change

## The problem

The witness rules have a dozen parts, and most look optional: each guards against an order of restarts that a load test
will not produce. The simulator samples such orders. A model can try all of them, but only if it is small, and CI has
minutes.

## How the network is modelled

The usual way is a channel between each pair of nodes. I did not try it, because two facts allow something much smaller.

- Delay, loss and duplication together mean that a receiver may act on any receipt ever sent. So the model keeps, for
  each life of a witness, the set of disk vectors that it has had, and has no messages for receipts at all.
- An earlier acknowledgment is never safer than a later one. So publishers are not processes. After every step, all that
  any pair of receipts would allow is marked saved.

Freshness gets the same treatment. Clocks are left out, and "a receipt with time τ or later" becomes "a receipt made
after the update was saved". The property is then that no two witnesses have both made such a receipt without the update.
A publisher's registration is modelled as a second update, which reuses all the recovery rules.

## Keeping it small

States stored, and seconds on one core of a busy machine:

| search | first version | with both reductions | in CI |
| --- | --- | --- | --- |
| 1 update, 2 restarts | 662,457 (2 s) | 91,349 (0.5 s) | |
| 1 update, 3 restarts | 34,060,204 (202 s) | 4,916,817 (40 s) | yes |
| 1 update, a power loss of all | | 706,659 (4 s) | yes |
| 1 update, a finished restart, then a power loss | | 1,796,099 (11 s) | yes |
| Trimming, 2 updates, 1 restart | not done in 400 s | 4,321,971 (39 s) | yes |
| Publisher lives, 1 restart | 1,063,784 (4 s) | 233,561 (1 s) | yes |
| Publisher lives, 2 restarts | not done in 400 s | 16,313,769 (112 s) | no |

All of these hold. The two reductions are numbering witnesses in the order of their first faults, and zeroing what can
no longer matter (`forget()`). For trimming, memory and disk also drop a body in one step.

Letting any restart be a power loss of all three failed: three recoveries interleave, and one fault alone took 1.7
million states, while the larger searches were still growing past 2 GB when I stopped them. It is now a parameter.

## What each rule prevents

The shortest counterexamples, with witnesses A, B and C and updates u and v. To fold an update is to drop its body.

| without | what happens |
| --- | --- |
| asking both peers | A syncs u, loses its disk, and recovers from B alone. C syncs u, and its receipt pairs with A's old one. |
| learning earlier lives | A restarts as life 1, syncs u, loses its disk, and takes life 1 again, so its old receipt still counts. |
| merging the peers' updates | A syncs u and loses its disk. C syncs u before it hears A's new life, so u is saved. A goes active without it. |
| merging the peers' known lives | A syncs u, loses its disk and recovers. B loses its disk too, and with it A's new life. B's receipt for u revives A's old one. |
| receipts that name lives | A syncs u, loses its disk and recovers. B syncs u, and pairs with A's old receipt. |
| whole vectors in receipts | The receipt in which A told of u is lost, so A and C both seem to lack a saved update. |
| a second disk before trimming | A folds u and B folds v. Neither can take the other's snapshot. |
| covering the disk vector used | A has u and v. On its word B folds u and C folds v. Then A's disk is the only way to merge. |
| ignoring superseded lives when trimming | A syncs u, loses its disk, and syncs v. B folds u on A's old word, and A folds v on C's. |
| the check before a snapshot | A folds u, then installs a snapshot that lacks it. |
| registering a publisher's life | The new life reads an end before u, and then the old life gets u saved. |
| two equal ends | The new life names an end that one disk has. If that is lost, subscribers wait for ever. |
| the old life stopping | B and C register the new life with an end before u. Then B syncs u, and pairs with A. |

## A wrong guess

I expected "sync the announced life before replying" to fail at once when removed. It held through 3,072,213 states with
two restarts. A peer that forgets A's new life must itself have restarted, and it then relearns that life from A. The
failure needs everyone to forget together: A restarts, then all three lose power and A its disk. A breadth-first search
ran out of 4 GB at depth 13. Allowing faults only while all three are active (`CALM`) finds it at depth 23, in 236,595
states. That is why the model has power loss at all. Had each rule been switched off only as a whole, this part would
have gone unchecked.

## Against the code

I read `src/witness/`, registration, the publisher and `install_image` beside the model, and found no rule missing. The
code is stricter in one place: a witness stops naming a publisher's old life as soon as it hears of the new one, where
the model waits until that is on disk. One rule in the code is assumed by the model and not tested by it: a witness
takes snapshots only from witnesses. A replica drops bodies stream by stream, so two replicas' snapshots can each fold
what the other lacks.

## Rollups and reads

`rollups.pml` lets either aggregator send at any moment, so it covers every takeover without modelling one. Healing a
fork is liveness, but it has a form that a safety search can check: the next rollup of an aggregator that has heard of a
replica's branch must apply there. That needs both halves of the rule. It starts from what all branches share, and
waits until it covers them all.

`reads.pml` refuted the obvious rule for changing aggregators, which is to take the answer with the later proof. An answer
may hold more than its proof demands, so the new one must be proved after the last was *received*.

Our first versions kept two messages in flight for each aggregator. Rollups then took 16 million states and 77 s, and
reads did not finish in 100 s. Two rollups in all, and one delayed answer beside prompt ones, still break every variant
that lacks a rule. Rollups now take 2.9 million states.
