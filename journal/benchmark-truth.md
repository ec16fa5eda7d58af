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
