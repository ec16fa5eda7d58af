# Where the benchmark's truth comes from

## The problem

The benchmark must say what every total should be without asking the system. On a healthy run that is a sum. With kills it
is not: a dead publisher's last updates may be applied or not, a tick may be cut off between two of its updates, and a
late tick carries a different span of a flood than the schedule says. A checker that is loose about these passes a system
that drops updates, and one that is too strict cries wolf.

## Options

Only the last was built. The others were set aside on arithmetic or on principle.

| option | why not |
| --- | --- |
| Each replica sums what `on_published` shows it | It takes the library's word for the contents. Counts lost between the adder and the update would be missing from the truth too. |
| Each replica sums what it adds, in a shared table | 32 MB and a cache miss for every entry, inside the process being measured. It also cannot take back an update that died with its publisher. |
| Log every update's entries | 800 million entries in `kestrel-sample`, written during the run and sent to one host afterwards. |
| Make a tick a pure function of (seed, replica, number), record only cursors, and draw everything again | Chosen. |

A replica records 24 bytes for each tick (how far the generator stood) and 24 for each update (the tick, its first and last
key, when it was saved). A life that survives answers for all that it was given, whatever the library said about it. For a
dead life the library's key ranges matter only in its last, partly applied tick. Subscribers' vectors propose how far the
unknown updates got, and the proposal is clamped between the saved and the published, so a false vector shows as wrong totals.

Purity shaped the generator. A ranking is a keyed permutation and not a table, which would have been 400 tables of 8 MB. Churn gives each
rank a phase and a period instead of a history. Floods are a cumulative count of bytes by time, so any split into ticks
adds up to the same integer. The same property made several machines cheap: they send cursors, and host 0 draws the truth.

The price is drawing twice. A whole `kestrel-sample` run took 34.5 s on 32 cores for 20 s measured, with other builds running.

## A total is a weak witness of freshness

The first plan was to read one hot key and compare it with what had been saved 20 ms earlier. But a fresh answer normally holds
the last 19 ms too: with 400 publishers, some 760 newer updates, which hide one missing old update completely. So there are two checks.

1. Reads rotate over eight keys, six of which are the top of one replica's own ranking, where little else masks a loss.
2. Any update that is applied after a fresh read, and was cut more than 20 ms before that read, is logged. An update is saved
   after it is cut, so no violation escapes the log, and the test costs one comparison for each update. Snapshots bypass it,
   which is why the first check stays.

A canary key in every tick was rejected: it changes the load, and has the same masking.

## Does it have teeth?

The unit tests spoil a flawless record one way at a time, down to one packet and one byte. Two tests use the real system:
emptying every disk at once gives wrong totals, and nodes told that 5 s is fresh, with one of them deafened, give falsely fresh answers.
The judge's bound was at first read from the nodes' own settings, which would have passed that second run. It is now fixed at 20 ms.

36 scenarios at the edges of the format (one prefix, no traffic, no subscribers, windows of 1 and 200 ms, 20% loss, 100 ms of delay, 3,000
prefixes flooded at once, overlapping faults, faults that never end, 44,000 prefixes a tick) were each run once for 3 s. None gave a false alarm.

## A wrong figure that it gave

The first run showed an apply p99.9 of 10.5 ms beside a p99 of 0.8 ms, all at time zero. An update is timed from the oldest
tick that it carries, so that a backlog is charged in full, and each replica's first tick was empty. Ticks that add nothing no longer count.

## When ticks stopped being whole

The truth above leaned on one rule: a tick's updates hold all that was added before it, in key ranges. Heavy first broke that, since
light counts now wait for an unknown time. A dead publisher's last updates can no longer be rebuilt from cursors.

| option | why not |
| --- | --- |
| Ask the publisher whether it holds counts back, and which | The judge would believe the mechanism that it is there to check. |
| Rebuild the publisher's choice of entries in the judge | A second copy of the controller, whose inputs are timing. |
| Log all entries of the lives that a fault will end | 6 GB in `kestrel-faults`, and for those lives the truth is the library's word again. |
| Compare two running sums, and log only what follows the last time that they were equal | Chosen. |

The harness adds up what it feeds and what `on_published` shows. When bytes and packets are both equal, nothing is held back, whatever
the library says, and the generator alone gives the truth up to there. A count under the wrong key still shows in the final totals.
The same comparison gives `drain_ms`, and says which publishers a fresh answer must name. In a healthy run the log is one tick long.

## What an audit found lenient

Each of these passed a run that broke a promise, and each now has a unit test that spoils a flawless record.

- Eight busy keys were read, which a replica keeps warm. Half of the reads now take any key. That made the judge look up an eighth
  of all entries, so reads are sorted by key and deadline, and each entry costs one addition for each bound.
- Answers had a lower bound only, and only when fresh. They now have both bounds, at their own proven age.
- A tick that was 100 periods late was one sample among thousands. It is now 100 samples.
- Work that was finished 15 s late counted, a flag that was seconds late counted, and so did a flood "excused" by a deaf ingress that could still send.
- Retention was sized from the known load, and the detector's survey was off.

The survey was the expensive one. On `box-400`, with the machine already full, the flag p99 was 87 and 185 ms without it and 575 and
965 ms with it (0.2.0's own harness gave 91 ms that hour). We first suspected the cold reads. They left the flags alone, and took the
share of fresh answers from 0.92 to 0.84 in that state.

The check on named publishers found a real gap at once, in one answer of `failover`. 17 ms after a publisher's 2 s isolation ended,
a fresh answer named it neither silent nor holding counts back, though 2 s of its traffic was missing.

With shards, each shard of a publisher has its own two sums, its own log and its own outages. A tick is acknowledged when its last
shard is, since timing the shards apart would have hidden a slow one behind the others.
