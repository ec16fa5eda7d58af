# An outside check of sums, shards and overload

## The problem

Release 0.3.0 added aggregators, shards and a new way to hold counts back, and the [history checker](../independent-check.md) knew
none of them. A model that wrote none of the program extended it from the promises and the manual, and read the source only to
explain what a run had found. [testing.md](../../docs/internals/testing.md#the-history-checker) describes the result.

## What had to be invented

| question | answer |
| --- | --- |
| How does a client see that an answer comes from one vector? | Each call adds to two keys in different topics. Calls are made one after another, so the two may differ by one call and no more. Two neighbouring keys would have shared a page of a rollup, and shown nothing. |
| Which shard has a key? | The prefixes are laid out so that each of 16 topics has equally many. The stamps of each saved call confirm the guess. |
| Is a held count ever lost? | A spray's datagram has one packet for each of 100 keys, so 320 keys count all datagrams. The kernel says how many the sockets dropped. |
| How is any machine overloaded? | The link to each witness is policed to a part of the spray. |
| Do replicas that agree have the right totals? | With sums they can all be one rollup behind. A comparison now goes on until they also hold every saved call. |

Three of the checker's own mistakes looked like findings at first. It expected a stamp in each key's topic, but a replica that
holds counts back uses a catch-all topic. It sent floods as samples of 1 in 115, which the detector now has to prove, so every
brief one was missed; it now samples every packet. And on a busy machine none of its floods kept their pace until the sender
got a real-time priority.

## Findings

1. **A read could give less than an earlier one (P2).** A replica's own totals had taken a rollup, and its next plain read went to an
   aggregator that stood still. The soak met this in one partition, and `rollups_overtake_reads` repeats it at will. Reads of own memory
   had no place in the order of answers. Fixed in f1d99a3.
2. **A clean stop lost the input of its last tick,** and exited with 0. This happened in 4 of the soak's 11 tries. Fixed in c1b6a73.
3. **With shards, labels contradicted each other.** An answer that turned stale while it was written named no stale shard, and one could
   be fresh with 55 of 100 publishers silent. Fixed in 220ab70, c1b6a73 and f1d99a3.
4. **Sampling weakened detection in silence (P9).** Floods of 1.15 times the limit were missed while `status` called that rate sure.
   3ef73d9 allows for sampling there. The checker no longer samples, so it has not confirmed this.
5. **The memory of replicas and witnesses rose all through the soak.** c1b6a73 limits the allocator's arenas. The soak was not repeated,
   and the witness's growth is not explained.

## The soak

It ran for 1,843 s on 5dc3ce8, with 24 replicas that took sums from three aggregators, and used 1.9 cores. The machine was shared,
with a load average of 45 to 195, so the run says nothing about time bounds. It had 326 faults, 981 starts, 295 emptied disks and
187 old ones. 174,271 calls were saved, 321,972 reads answered, and all replicas compared 187 times. It found 1, 2 and 5.
Its floods were still sampled, so brief ones were missed by design.

| most in each 5 minutes | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Replica memory, MiB | 49.0 | 56.9 | 62.6 | 67.5 | 73.2 | 81.2 |
| Witness memory, MiB | 68.1 | 70.9 | 75.9 | 79.3 | 80.4 | 83.4 |
| Aggregator memory, MiB | 120.7 | 125.7 | 125.2 | 125.2 | 126.4 | 126.6 |
| Switch memory, MiB | 25.4 | 25.9 | 26.8 | 26.2 | 26.0 | 25.8 |
| Leaf memory, MiB | 27.1 | 28.1 | 28.7 | 29.0 | 27.4 | 27.9 |
| Witness disk, MiB | 90 | 99 | 99 | 99 | 99 | 99 |
| Replica disk, MiB | 4.2 | 4.4 | 4.6 | 4.8 | 4.9 | 5.2 |
| Publish when calm, median ms | 47.8 | 10.3 | 10.8 | 20.0 | 15.3 | 32.8 |
| Read when calm, median ms | 24.7 | 0.9 | 1.0 | 9.6 | 3.9 | 18.2 |

Memory was not flat. Latency was worst at the start and moved with the machine's other work, so the run shows neither a trend
nor the lack of one. The replica's disk grew by its history of attacks.

After 17 minutes the replica had about 26 mappings of 0.75 MiB, which we take for the allocator's arenas of its HTTP threads. For
the witness we first suspected checkpoints, but 19 in a row added nothing. Runs of 40 s with a ring of 1 MiB then gave this
growth from the first sixth to the last, in MiB. The second figure is with two arenas and a fixed threshold for `mmap`.

| faults | witness | replica |
| --- | --- | --- |
| Restarts of replicas and of everything | 0.8 | |
| Other witnesses lose their disks | 2.8, 1.5 | 3.1, 0.6 |
| Loss, partitions and narrow links | 2.7, 1.8 | 6.6, 2.1 |

So most of the replica's growth is the allocator's. The witness grows when it serves or takes snapshots and repairs. These runs
are too short to say whether that is a leak.

## The last check

Every run had 100 replicas and four leaves. Only the first two had the machine to themselves, and the second lost it for a moment.
The others ran at a load average of 80 to 230, so they judge right answers and not times.

| commit | shape | faults | saved | reads answered | comparisons | flags raised | median, most | wrong answers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 693bef5 | Sums, 2 shards | 9 | 10,948 | 29,878 | 12 | 2,100 of 2,100 | 15.5, 28.5 ms | 2 labels, finding 3 |
| cc5400f | Sums | 13 | 13,628 | 31,821 | 9 | 1,700 of 1,800 | 15.5, 31.5 ms | none |
| cc5400f | Updates, cut short | 12 | 17,873 | 43,654 | 10 | 1,300 of 1,400 | 15.5, 93.5 ms | none |
| cc5400f | Sums, 2 shards, cut short | 11 | 16,373 | 36,365 | 8 | 1,300 of 1,400 | 28.5, 64.5 ms | see below |
| 864b2f0 | Sums | 5 | 7,263 | 17,129 | 4 | 400 of 700 | 36.5, 86.4 ms | none |
| 864b2f0 | Updates | 4 | 6,364 | 17,433 | 6 | 200 of 700 | 36.5, 226.5 ms | none |
| 864b2f0 | Sums, 2 shards | 5 | 7,731 | 19,243 | 7 | 400 of 900 | 84.5, 159.5 ms | none |

864b2f0 has all the fixes. Each late or missing flag came with enough waiting for a core to explain it, so P8's bound was not measured
on that commit. Two runs were ended by a time limit. In one of them, reads in the last second held a call that was still in flight and
therefore never recorded, which the checker reports as a wrong sum.

## Changed fault tests

Every change since 0.2.0 to a fault test's limits, timing, workload or seeds was read beside the test that it replaced.

| change | verdict |
| --- | --- |
| The simulator lets an update carry a part of a key's counts (c25422c). | As strict. It may never carry more, and all must be saved in the end. |
| Counts of subscribers and leaves no longer include witnesses (74e5856, 1ef4eec). | As strict. They are still exact. |
| Tests of stand-ins became tests of a second leaf (6d80d6f). | Weaker at first: two ran on a link of 24 streams instead of 3.3, and one had no successor. 2398075 put all three right. |
| A host with one leaf and a narrow link need only recover once the leaf is back (6d80d6f). | Weaker, because the product is. The changelog gives the upgrade step. |
| Tests of who fetches for whom, and of stand-ins of an older release, are gone (6d80d6f). | Their mechanism is gone. What clients see is still asserted. |
| A storm's extra bytes leave out Hellos and Welcomes, and have no lower bound (6d80d6f). | Slightly weaker, and harmless: the link still carries and drops those frames. |
| P3's second starts when the drain ends (c4ba751). | Weaker at first: any seed got up to 10 s more, on the product's own word. Since 909f91e only runs with limited links do. |
| One node's death or stall holds nothing back (c4ba751). | Weaker at first, since it read a counter that had changed its meaning. e24668a made it as strict. |
| Whole ticks return 1.8 s after an overload, not 0.3 s, and the replicas behind a narrow link may hold back (c4ba751). | Weaker for light entries, which now wait by design. No tick may be held whole after 0.3 s, as before. |
| The unit tests of the pace of ticks are gone, and the watch's step has no upper limit (c4ba751). | The first went with its mechanism. The second is stricter. |
| The announced route is the victim's /32, and the ExaBGP test has moved (5dfa41d). | As strict. |
| A cut-off node no longer passes the claim of keys when it has added none. | One assertion is gone because the product now waits there. The assertion of safety stays. |
| 2,400 seeds are shared with sums and overloads (2269793). | Weaker for updates alone, which get about 1,540 seeds instead of 2,000. |
| The new overload trial allows 10 s plus five times the excess, weighs rollups at 2%, and runs 3 seeds of each kind without auditing every total of an aggregator (2269793, 8580ed0). | Looser than its first version, with nothing like it in 0.2.0. It says nothing about the bandwidth of rollups. |
| The new checks give alerts 2 s to end, and do not demand P3 of sums while every witness is dead. | New, so not weaker. The second is an edge of P3 that users should know. |
| Three cluster tests wait out a slow machine (cc5400f). | One now accepts 504 for a ban, but still waits for every route. The others assert what they did. |
| With sums, a partitioned replica may refuse a read instead of answering stale (1d8fc7b). | A new variant. The test with updates is unchanged. |
