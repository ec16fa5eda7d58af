# Where a cluster's identity lives

Since 0.7.0 no witness draws an identity: see [only commands make histories](../histories-and-marks.md).

## The problem

Release 0.2.0 knew a folder only by the digest of its variables, and a frame only by the key. Three failures followed, each
of which gave wrong totals marked fresh:

- A witness started on the folder of another cluster with the same prefix list spread that cluster's totals to every replica.
- After a cluster was wiped and its key kept, a recorded first update could be replayed, and was counted.
- With one bit flipped in each of the three checkpoints, the cluster started with totals of zero and reported no problem.

## Options

None of the first three was built. Each was dropped for the input beside it.

| where the identity comes from | what breaks it |
| --- | --- |
| The key | A change of key, and two clusters that share one. |
| A line in the cluster file | A wipe that keeps the file, which is how most people wipe. A copied file. Files of 0.2.0 have no such line, and lie read-only on every host. |
| A digest of the oldest data | Three witnesses of one cluster need not hold the same data at a start, and a wiped cluster has none. |
| **The witnesses draw it, and keep it in their folders** | It must be learned by everyone else, and agreed without consensus. |

The last is the only one that changes exactly when the data does, so we paid its two costs.

**Learning** needed no new message. A starting node already asks the witnesses a question with a random token. The first
answer with its token gives it the identity, and a replayed answer has the wrong token. Until then it admits no data, which
costs nothing, since it could not serve before that answer anyway. Switches keep no data and never learn it.

**Agreement** is easy because a witness already needs both others to recover. Each takes the highest-ranking identity that it
hears, and goes on when all three name the same.

Folders of 0.2.0 have data and no identity. Our first idea was to check the signatures of the frames in their logs against the
key. That refuses an operator who changes the key while upgrading, and accepts another cluster with the same key. Instead two
folders are related if they have one stream in common, since a life has 40 random bits. The same test lets a damaged folder, or
a backup from before the upgrade, rejoin. The identity then only needs to be a cheap tag on frames, so it has 32 bits. It is
inside the signed bytes, where only chance can make two alike.

## Telling loss from a torn write

A bad record at the end of a log is normal after a power loss, and all three witnesses can have one at once. Waiting for an
operator there would break the promise about power. So each write now ends in a record that says how much of the file was
durable before it. Damage below that mark is loss. An idle log adds one more write after 20 ms, so that its last real write
is covered too. A log that is cut short at any point still looks like an old disk, and cannot be told from one.

The first rule was to wait whenever one folder is damaged and another is damaged or empty. The simulator failed it in 7 of 8
batches of seeds: a disk was corrupted just after a cluster's first start, while another witness had not yet written its
first checkpoint. That witness had lost nothing. The marks now also say which witnesses have ever had a checkpoint, and an
empty folder is in doubt only if somebody knows that. 2,000 seeds then passed.

Two empty folders beside a whole one do not wait. The guide of 0.2.0 tells operators to do exactly that after losing two
disks, and nothing empties a folder by accident in the way that a bit flips.

A damaged folder forgets its identity. If one whole folder is left it gets the same back. If none is, the cluster gets a new
one, and the replicas that still hold the lost updates are refused by name until they restart. Otherwise they would have
stayed stale for ever, waiting for witnesses to fetch bodies that nobody has.

## What it costs

The header grew from 32 to 39 bytes, with the receiver and the shard. A witness's start takes one more round trip. A first
update from a version 1 file that filled its datagram no longer fits one, so frames may be 7 bytes longer than a datagram, and
IP fragments that rare repair. Cutting it in two was not possible, because an update's number is its identity.
