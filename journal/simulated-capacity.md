# Giving the simulator finite capacity

**The problem.** 104,000 seeds passed on 0.2.0, yet on real machines 20 s without switches left it down for good. Code
took no simulated time and links carried anything, so no load could be too much and no retry could make things worse.

**Slow machines, not many publishers.** Overloading a real witness takes 40 million entries a second, which would cost
minutes for each seed. The protocol's limits (its window, its resends, its budget) are set for each publisher. So a run
keeps each publisher's real share of a witness, 0.4 or 0.8 MB/s, and has 4 to 12 publishers. Rings, logs and sockets
are scaled to hold the same time as their defaults do. Receipts and hellos count a tenth, because a small cluster has
as many of them as a large one. A turn receives in batches of 1 ms for at most 6 ms and sets `backlogged` as the
runtime does, so the code under test sees the same signs.

**It finds 0.2.0's collapse.** The commit that added this has 0.2.0's protocol unchanged. There,
`tests/sim/seeds.sh 1 400 --trial overload` failed 237 seeds: 224 missed a flood (P8), and 13 never returned to normal.

```
FAILED seed 19: P10: 10 s after the overload, replica 1 is stale (at 11524.962 ms)
FAILED seed 68: P10: 10 s after the overload, replica 10 holds counts back (at 11938.044 ms)
FAILED seed 254: P10: witness 1 keeps 24806961 bytes that it cannot drop (at 10896.500 ms)
FAILED seed 1: P8: replica 0 has not flagged the flood on key 2 after 50 ms
```

The 13 are seeds 5, 19, 36, 47, 53, 68, 83, 118, 216, 254, 288, 328 and 395. In 68, ten seconds after three sprays, two
witnesses each lack hundreds of updates and hold none, 46 MB of repairs have been fetched, and nothing is being saved.
In 19 the cluster is calm, and one replica stays 4,426 updates behind on one stream, for good. No benchmark had shown that.

**What we got wrong.**
- With at most 60,000 keys, 3 of the first 460 seeds collapsed. The keys bound a backlog, and a snapshot of so few is cheap.
  Drawing 400,000 keys in a quarter of the runs brought that to 11 of 400.
- A missed flood ends a run, and so hid every collapse behind it. Three runs in ten now have no floods until the calm.
- "Normal" first meant fresh and acknowledged, which a cluster with one witness far behind also is. It now includes the witnesses.
- A run costs about 0.5 s, against 15 ms for one with faults alone, so the default draw has few of them.

**What it found after heavy first.** The controller alone did not make P10 hold. With entries too heavy to hold back, 5 of
the first 100 seeds had not recovered after 10 s, and four of them not after 60 s either. A backlogged subscriber waited 504 ms for a lost
page of a snapshot, its server dropped the image after 500, and it began again. A scripted test of that showed a second
loop: it asked every 500 ms, and an image is offered for 200. We first took these failures for too tight a bound, and
for one seed that was so. The bound now grows with the excess load.

Three more seeds gave fresh answers that did not name a publisher whose stream had been stuck for half a second. Updates that were only held
behind the hole counted as hearing from it.

With aggregators, 60 of 200 seeds failed until queries, disk reports and rollups were weighted as receipts are, and 4 of 100 after. A burst of a
rollup is 64 kB in any cluster, and a node that is slowed a hundredfold needs four ticks for it.
