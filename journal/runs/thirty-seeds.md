# Thirty seeds that failed on 0.3.0

Seeds 7,000,000 to 7,099,999 gave 30 failures on commit 93ea209. A seed replays only on its own commit, so each was traced there, with
prints added to a copy. Each script below fails without its fix.

| seeds | failure | cause | script |
| --- | --- | --- | --- |
| 7046345, 7048939, 7052668, 7068185, 7073176, 7096307, 7096534 | A witness exits as another cluster's, and the others wait for it. | Its checkpoint was damaged, and its log held only a life that never published. A damaged folder forgot its identity, and had no stream in common with the others. | `Recovery.ADamagedFolder…` |
| 7039957, 7042225, 7055219, 7064984, 7066764, 7070585, 7092083 | A node is stuck on another identity. | A witness told it the identity before any disk had it. The witnesses restarted, and drew another. | `Recovery.NoNodeIsTold…` |
| 7096101, 7099361 | The witnesses refuse each other. | At a first start, one passed on the answer of a run that had since been replaced, and the others passed with another identity. | `Recovery.WitnessesThatPassed…` |
| 7011522, 7024930, 7055562, 7060033, 7061579 | No acknowledgment behind a deaf leaf. | The leaf's notice that it hears no switch ended the publisher's suspicion that it was dead. A leaf that lacks several switches was then given 100 ms. | `OnePath.ALeafThatSays…` |
| 7084617 | Stale for good. | A replica could not reach the switch that carried all Progress, so it could not read that clock. Its leaf could, and only leaves asked for detours. | `OnePath.AReplicaThatCannotReach…` |
| 7014340 | P8 | Flags waited behind three holes. The request for them was made in a backlog, with a timeout of 500 ms, and most of its answer never came. | `OnePath.AHoleThatIsNotRepaired…` |
| 7067490, 7078141 | P8 | A leaf went deaf in mid-flood. One replica was still behind its holes after 50 ms, and the other had replaced them with a snapshot. | The same. |
| 7065039 | P8 | The rates and both repeats left in time, and never reached the replica. Each came with a burst of 22 rollup pages, which fills its receive buffer. | `OnePath.RollupPagesThatFill…` |
| 7046050 | P9 | Updates reached the meters 100 to 150 ms late for 2 s. Reports counted as timely up to 150 ms. | `OnePath.AnAggregatorThatGets…` |
| 7097435 | P9 | The checker was wrong. It joined two missed floods 5 s apart into one blindness, though the cluster had returned to normal between them. | None. |
| 7070972 | P10 | Busy replicas lowered their allowance to 474 entries a tick, under an ordinary load of 500, while idle ones had 1,000. | `OnePath.APublisherWhoseHost…` |
| 7096506 | P10 | A witness took one snapshot after another. See below. | `Recovery.ASnapshotThatTakesSeconds…` |

In the first three rows, every seed's final state was checked to be the same. One seed of the first two rows was followed step by step, and
both of the third. Of the deaf leaves, only 7024930 was.

## Identity

The [first design](../replaced/cluster-identity.md) said that agreement is easy because all three witnesses must name the same identity. Nine of these seeds
say otherwise, so it now has a model, `model/identity.pml`.

- A witness tells other nodes the identity only once its folder is whole, which means that all three disks have had it. Letting a node that
  holds nothing change its mind would also work, but needs a rule in every role for what "nothing" is.
- That alone is not enough. One disk may come back with the identity of a first start that was cut short, and win by its number. An identity that two
  folders name now ranks higher. No seed had found this; its script fails on 0.3.0 for four seeds of eight.
- For the split, the first idea was to accept only answers given after one's own last choice. Seed 7096101 defeats that, with an old run that
  goes on answering. So a witness keeps comparing until its first checkpoint, and the lower-ranking side starts again.
- A damaged folder still gives up its claim to the identity, but the name in its files now shows whose it is. A folder with no updates is nobody's stranger.

## A snapshot that is never enough

In 7096506 an image took 3 s to fetch, and the witnesses' rings lasted 0.8 s. The first guess was that the room for early updates was too small.
The trace showed that the witness threw them all away every 2 s, as hopeless, in the middle of each transfer. It also asked only for the first hole, which
was gone, and so never repaired a later loss while that could still be had. Both are fixed.

The first guess was right as well. With the fix, that seed's witness keeps the first 55% of what follows the image, and still needs another. Letting it hold twice the image's
size more made it catch up at once, on the old commit. It then fell behind again, because the publishers were still draining at the pace of the other
two witnesses. That was not kept, since it loosens the bound on memory. So a node catches up under load only if the stream brings less
during one transfer than its room for early updates and a witness's ring hold together. That was 1.9 MB in the seed, beside an image of 1.6 MB. With a witness's defaults it is 224 MiB.
