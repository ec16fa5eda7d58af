# An outside check of the promises

## The problem

The simulator and the unit tests were written with the source open, and share its assumptions. This check was written by
a model that read only the promises, the interfaces and `docs/`, and drives real processes.
[testing.md](../docs/internals/testing.md#the-history-checker) describes it. All runs below were on a shared 32-core machine whose load average lay
between 20 and 107.

## Making a total say what is in it

A plain sum hides a loss behind a duplicate, and unknown outcomes make any total plausible. Three codings were weighed,
and only the last was built.

| coding | drawback |
| --- | --- |
| One bit for each call | A key lasts for 32 calls, so reads must chase a moving window of keys. |
| Random amounts in one key for each replica | Each killed publisher leaves calls that may arrive late, so reading a total is a subset-sum search. |
| Random amounts in one key for each connection | None that mattered. Calls are in order, so the packet count names the only right byte count. |

Floods go in as sFlow, because 100 ingresses would need 10,000 HTTP calls a second. The sender skips a slot that it is
late for, and so never makes a burst. The price is that a quarter of the soak's floods were off pace and not judged.

## Do the checks have teeth?

`test_checks.py` doctors a small history in about 40 ways, and each must give exactly the expected finding. Two runs of
the real program outside its assumptions also failed as they should.

| done on purpose | found |
| --- | --- |
| Old disks on all three witnesses at once | 2,620 reads that broke P4 and P5, 2,079 that broke P2, and 5 comparisons of a key that broke P6 |
| A freshness bound of 200 ms, in the same run | 90 wrong labels |
| A limit 15% lower than the sender believed, in the same run | A false alert at all 4 replicas |
| A limit 25% higher | A missed flood at all 4 |

## Results

| run | commit | faults | saved | reads answered | flags raised | median, most | breaches |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100 replicas, 71 s, counters from 65,400 | 4c3fb33 | 21 | 18,355 | 47,073 | 1,580 of 1,580 | 17, 35 ms | none |
| 100 replicas, `--seconds 70`, from 2^32 − 296 | 5a79de8 | 23 | 18,001 | 50,086 | 2,450 of 2,450 | 16, 27 ms | none |
| 16 replicas, 1,808 s, from 2^32 − 296 | 4c3fb33 | 677 | 168,327 | 448,186 | 4,003 of 4,003 | 15, 192 ms | finding 2 |

These three runs came before `replica_stutters` and `death_during_pause` were added. No run within the assumptions, nor
any of a dozen smaller ones with loss of up to 5%, tiny rings or no leaves, gave a wrong total, a wrong age, a repeated
stamp, a crash, or replicas that differed after 1 s. In the soak five flags came after 50 ms, all for one flood; the
nodes on the path of the slowest had waited 692 ms for a core.

The soak had 2,896 starts, 845 emptied disks and 575 old ones. Node 0 of each role was not killed after the third minute.

| most in each 5 minutes | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Replica memory, MiB | 42.6 | 43.2 | 44.9 | 44.7 | 45.2 | 44.1 |
| Witness memory, MiB | 68.2 | 60.5 | 62.1 | 61.3 | 62.8 | 64.3 |
| Switch memory, MiB | 20.4 | 21.2 | 20.7 | 21.1 | 20.8 | 21.5 |
| Leaf memory, MiB | 20.2 | 21.5 | 21.2 | 21.8 | 22.4 | 22.2 |
| Witness disk, MiB | 18 | 62 | 100 | 76 | 100 | 99 |
| Publish when calm, median ms | 8.9 | 9.9 | 8.1 | 9.6 | 8.1 | 8.6 |
| The same, p99 | 25 | 84 | 141 | 365 | 216 | 115 |
| Read when calm, median ms | 0.5 | 0.7 | 0.5 | 0.7 | 0.5 | 0.5 |
| The same, p99 | 9 | 55 | 71 | 273 | 133 | 87 |

Descriptors and the replica's 4 MiB of disk did not grow. The witness's disk stayed under its 128 MiB log limit. The
replica and the leaf gained about 2 MiB, and the witness 4 MiB after its first period: too little for 30 minutes to tell
from a slow leak. Medians are flat. The tails are not, but those of reads, which need no other node, moved with them, so
they probably show the machine's other work and the recorder's own waits. This run cannot show that tails stay flat.

## Findings

1. **A stalled ingress can make a crowd look like a flood.** After a 190 ms stall of the whole machine, all 8 replicas
   flagged steady traffic at 0.9 times the limit as 1.42 times. Plain pauses of up to 5 s did not repeat it. The guess was
   that the stall must fall inside a tick, between reading the clock and reading the traffic. `replica_stutters` aims
   for that, and gave false alerts at 1.07 to 1.32 times the limit in both of its runs. The guess was right, and
   [overload.md](overload.md) has the fix (55c6703).
2. **A replica that wakes from a pause does not name a publisher that died meanwhile.** Its answers are fresh and their
   totals right, but for up to 300 ms `silent_publishers` is empty. The soak met this once, and `death_during_pause`
   repeats it at will. A publisher counted as heard when its update was read, even after lying in the socket. It now
   counts as heard when the update should have arrived (55c6703).
3. **Long ticks outlast the overload.** Twice, all replicas missed 1.15 times the limit for 30 ms with no wait for a
   core at all. The checker called that a breach, because it looked only at waits during the flood. Both came within
   about a second of a stall, after which replicas lengthen their ticks by design. Earlier waits now count as evidence,
   which on a busy machine excuses most misses of brief floods, though it still lists them.

## Repeated after the fixes

A model that wrote none of the program ran the unchanged checker on a release build of 3321f19, which it was given and did
not rebuild. Each command ran once, both at the same time, with a one-minute load average of 12 to 13 before and after.

| options, with `--seconds 70` | faults | saved | reads answered | comparisons | flags raised | median, most | findings |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `--replicas 100 --counters-start 4294967000 --seed 1` | 29 | 20,513 | 53,280 | 16 | 2,734 of 2,734 | 16, 27 ms | none |
| `--replicas 16 --counters-start 65000 --seed 7` | 34 | 15,917 | 35,001 | 17 | 446 of 446 | 16, 26 ms | none |

Nothing was late or starved either, and all 56 floods were sent on pace. The faults include four calm spells in each run.
Each run had all 17 kinds, with `replica_stutters` and `death_during_pause` twice, so findings 1 and 2 did not recur in
four tries each. The soak was not repeated.

Reading the checker against [promises.md](../docs/promises.md) found a check for each of P1 to P8, and some clauses with
none. The manual then listed them. It also said that a false alert is never
excused, although `--no-deadlines`, which `ctest` uses, reports one and passes.

The sixteen-replica test in `tests/cluster/test_captures.py` was reviewed as of 5dfa65d. It still requires that all 16
flag the victim alone, and that the totals are exact. It now also holds each replica to 7.5% of the capture's packets.
But it applies that share of 24 s to the peak of 20 ms, so it assumes an even split in time and would pass a burst that
went mostly through one replica. The old product of share and peak would have reacted to such a burst, but was no true
rate either. A direct test would bound each replica's busiest 20 ms.

## Repeated for 0.2.0

The decoder, the repair path, failover and the registration of lives had been rewritten. A model that wrote none of that read
the changes and audited the checker, which passed as it stood (100 replicas, seed 2101) but could not reach much of the new code.

| blind spot | added |
| --- | --- |
| Every update had two entries, so the vector decoders never filled a register. | Wide calls. Shared totals must equal the saved calls plus some subset of the unknown ones. |
| All nodes had one address, so there was no crowd and no snapshot from a neighbour. | `--leaf-hosts` |
| No fault cut one link, narrowed one, or made a running replica take a new life. | Four faults. The report counts the new lives, since a fault that never strikes proves nothing. |
| Flags were not held to P5, and `--no-deadlines` passed a false alert. | A check, and a `BREACH`. |

| replicas | options | seed | saved | reads answered | flags raised | most | findings |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100 | 4 leaf hosts, six kinds of fault | 2102 | 14,752 | 34,138 | 2,100 of 2,100 | 101 ms | 1 late and 17 starved, at a leaf's death |
| 100 | No leaves | 2103 | 16,516 | 49,893 | 1,554 of 1,554 | 28 ms | none |
| 100 | 2 leaves | 2104 | 18,342 | 52,491 | 2,384 of 2,384 | 26 ms | none |
| 100 | 4 leaf hosts, 2% loss, small rings | 2105 | 17,438 | 46,811 | 2,544 of 2,544 | 27 ms | none |
| 100 | 2 leaf hosts, before the first fix | 2106 | 4,584 | 15,468 | 1,400 of 1,400 | 109 ms | 50 late |
| 100 | The same, after it | 2106 | 4,609 | 15,469 | 1,400 of 1,400 | 53 ms | 1 starved |
| 200 | 8 leaf hosts, before the second fix | 2107 | 15,954 | 47,014 | 3,968 of 3,968 | 117 ms | 18 late |
| 200 | The same, after it | 2107 | 15,853 | 46,938 | 3,768 of 3,768 | 28 ms | none |

No run had a wrong total, age, stamp or alert. The late flags all came from a crowd's patience with its leaf. The first run
looked like the documented edge, since leaves had been paused. But the code took any gap in the frames for a stall: an outage of
the switches, the replica's own pause, or an earlier death of the leaf. The first fix learns only from the time that the leaf
takes to answer. That was not enough. With 200 replicas, flags were late after a leaf that had never been paused, 22 s after all
nodes had started at once. An answer that lies unread in a starved replica's socket also looks slow, and the simulator
confirmed that this is enough. The second fix counts only up to the replica's last look at its socket. The edge itself remains: a
leaf that really stalled in the last minute or two, and then dies, makes its crowd miss the 50 ms.

Reading found two faults in actions, which [outside-assumptions.md](outside-assumptions.md) describes. Every changed test was
compared with the one before it. One was weaker: the test of the real flood had lost its bound of 7.5% on each replica's share,
which its check of the peaks still relied on. It has it again.

## Repeated on ff97700

Another model that wrote none of the program ran the unchanged checker with 100 replicas, each command once.

| seed | options | saved | reads answered | flags raised | latest | findings |
| --- | --- | --- | --- | --- | --- | --- |
| 4101 | `--seconds 55 --counters-start 4294967000` | 18,752 | 44,930 | 2,082 of 2,082 | 26 ms | none |
| 4102 | `--seconds 55 --leaves 0 --counters-start 65400` | 16,287 | 42,383 | 1,986 of 1,986 | 27 ms | none |
| 4103 | `--seconds 45 --leaves 4 --leaf-hosts --loss 0.02`, short rings, both switches in use | 12,586 | 35,860 | 1,950 of 1,950 | 103 ms | 19 late flags, 6 starved |
| 4104 | Seven single faults | 7,912 | 19,984 | 1,758 of 1,758 | 26 ms | none |

No total, age, stamp or alert was wrong, and all 33 comparisons agreed in time. The late flags came when a leaf was killed
that had never been paused. The likely cause, from reading: any answer that is over 8 ms late, even from a wait for a core,
teaches a crowd four times that much patience for half a minute. One replica of the crowd now
[stands in](replaced/stand-in.md) for the leaf, so that leaving early costs little and no patience is needed.

It also upgraded eight clusters from 0.1.0 under load, one node at a time. All 100,771 saved publishes were counted once.
But in a mixed cluster a new replica took 1.8 to 4.2 s to converge after a cut, and one took 8 s to become ready. An old node never
ends its answer to a repair, which probably shrinks the new one's window. That was so, and
[mixed-releases.md](replaced/mixed-releases.md) has the fix.

## Repeated with stand-ins

A model that wrote none of the program read the changes since ff97700, and gave the checker three faults for stand-ins and a rolling
upgrade. It then fixed what it found, so those fixes have had no outside check. Each run had 100 replicas and was made once. All but
6304 had four leaf hosts. The first two fixes below were in all runs, and the last two in their final form only in 6307.

| seed | what | saved | reads answered | flags raised | latest | findings |
| --- | --- | --- | --- | --- | --- | --- |
| 6301 | Only the new faults, counters near 2^32 | 13,894 | 45,971 | 3,291 of 3,291 | 27 ms | none |
| 6302 | Upgrade from 0.1.0 | 23,475 | 33,996 | 300 of 300 | 27 ms | The first new node would not start: the checker had skipped the changelog's step |
| 6303 | The same with that step, and four leaves killed | 6,196 | 12,680 | 1,000 of 1,000 | 27 ms | none |
| 6304 | No leaves, counters near 2^32 | 10,241 | 28,525 | 1,476 of 1,476 | 27 ms | none |
| 6305 | 2% loss, rings of 64 and 512 KiB | 11,576 | 33,860 | 2,071 of 2,071 | 27 ms | none |
| 6306 | Both switches in use, counters near 2^32 | 10,533 | 33,084 | 2,197 of 2,197 | 27 ms | none |
| 6307 | One switch in use, counters near 2^32 | 10,485 | 31,049 | 2,494 of 2,494 | 27 ms | none |

All 16,380 answers of crowds whose leaf had been away for 0.4 s or more were fresh. The runs found no fault of the program. Reading and the
simulator found four, none of which gave a wrong answer.

1. **A partial subscriber dropped a stand-in's repair of its own update,** even with the leaf running. An update of another topic always
   looked like news, and so like one that was passed on. With no other source the subscriber never converged. Full subscribers took such
   repairs for the leaf's frames, and saw gaps that were none. This fits the failure of seed 8218565, which was not replayed.
2. **Repairs went round between a stand-in and its neighbours.** Each handed on an update that it had promised and had no room to hold.
   In 1.5 s one replica got 70,861 copies of one update. Now only what was kept is handed on, and it got 36.
3. **A leaf went back to one whose link from a switch still crawled,** and its crowd stayed stale. The leaf above got that switch's
   answers late too, and so took the delay for usual. `CrawlingLink` had passed because it ended first. It now lasts 1.5 s.
4. **`bench` never ended if its caller ignored `SIGCHLD`.**

One test had become weaker without being changed: `ALeafThatStallsStartsNone` bounded moves to other leaves, of which a crowd now makes
few. It now bounds both kinds of move and the extra traffic for each stall, and allows no loss.

## Repeated on 5c5bd2d

A model that wrote none of the program ran the unchanged checker on a release build that it was given. Each run had 100 replicas
and deadlines, and was made once. All but 9152 had four leaf hosts.

| seed | what | saved | reads answered | flags raised | latest | findings |
| --- | --- | --- | --- | --- | --- | --- |
| 9151 | Counters near 2^32 | 14,202 | 42,629 | 2,295 of 2,295 | 26 ms | none |
| 9152 | No leaves, counters near 2^16 | 13,982 | 38,321 | 1,898 of 1,898 | 26 ms | none |
| 9153 | 2% loss, rings of 256 KiB | 14,788 | 41,366 | 1,898 of 1,898 | 27 ms | none |
| 9154 | Only faults of leaves, stand-ins, links, switches and pauses | 14,584 | 46,485 | 2,695 of 2,695 | 26 ms | none |
| 9155 | Upgrade from 0.1.0 | 11,857 | 30,069 | 1,551 of 1,551 | 27 ms | none |

Reading the changes since 6f903ed found none that could give a wrong answer. Varying the simulator's tests in a scratch copy found
two losses of time that they miss. Neither was fixed at that commit.

1. **A stand-in that is backlogged soon after its leaf dies can overfill the link.** `APausedOrBackloggedStandInIsReplacedUntilItRecovers`
   fails with a lapse of 2 s. With 1 s it passes because the dead leaf's copy ends before the backlog begins. With the backlog
   first, 5 of 12 starting moments leave the crowd stale. The table is for a backlog of 150 ms, at six moments picked mostly from
   those five, with four floods each. The link seems to need a fourth copy for about 300 ms, where the manual counts three.

   | room on the link, in streams | settings | floods flagged after 50 ms | latest | longest stale |
   | --- | --- | --- | --- | --- |
   | 3.3 | One switch in use | 12 of 24 | 109 ms | 396 ms |
   | 3.3 | Both in use | 3 of 24 | 202 ms | 395 ms |
   | 3.3 | One in use, silent at once and a lapse of 2 s, as before | 6 of 24 | 84 ms | 337 ms |
   | 4.4 | One in use | 0 of 24 | 28 ms | 0 |

2. **Scripted tests use one switch, which is no longer the default with leaves.** With the default, 157 of 159 pass. One of the other
   two aims its fault at the first switch alone. In `ALeafThatStallsStartsNone` the link drops 6 ms of the stream after a stall of
   60 ms, and the crowd takes 160 ms to be fresh again.

Both remain. The first is now among the promises' edges, and the manual asks for four and a half streams.

## The soak on 5c5bd2d

16 replicas with two leaf hosts ran for 1,809 s on a machine of their own, with counters from 2^32 − 296 (seed 8102). It had no finding.
There were 2,095 starts, 452 with an empty disk and 606 with an old one, 214,930 saved publishes, 675,666 answered reads and
370 comparisons. All 11,527 flags were raised, the latest after 27 ms.

| most in each 5 minutes | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Replica memory, MiB | 47.8 | 49.1 | 49.7 | 49.2 | 49.5 | 49.7 |
| Witness memory, MiB | 63.9 | 64.8 | 65.2 | 65.4 | 66.8 | 68.6 |
| Switch memory, MiB | 24.2 | 24.3 | 24.5 | 24.6 | 24.8 | 24.9 |
| Witness disk, MiB | 20 | 73 | 99 | 96 | 99 | 95 |
| Publish when calm, median ms | 7.5 | 7.7 | 7.8 | 7.9 | 7.7 | 8.3 |
| The same, p99 | 12.9 | 12.9 | 13.2 | 13.6 | 13.3 | 14.1 |

The witness's memory is not quite flat. [Past lives](past-lives.md) explain about 1 of its 4.7 MiB, and the rest is unexplained.
