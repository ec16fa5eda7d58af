# A lean, dated tick on the fast thread

**Problem.** In 0.4.0 a tick's counts were spread evenly over its span. So 1.15 times the limit for 30 ms looked the same as 0.8 that moves
between ingresses, and 0.9 that moved was flagged in 3 of 100 seeds. The signal also left from the thread that merges and repairs, after the same
counts had been gathered twice, and the real-time thread shared a lock with `status`.

**What is built.** The tick ends on the fast thread. Its adds are sorted once, which also sums them. Only the keys that go into the signal, about
one in six, are then split into the 5 ms bins of the [common clock](common-clock.md). The sums go on to the exact lane already sorted.

## When did a count pass?

| option | verdict |
| --- | --- |
| `add` reads the clock | Right for every program, but the clock costs about 50 ns against an add's 2. Not built. |
| It reads the clock at every 16th add | An add can stand for any amount, so the error has no bound. Not built. |
| Marks in the adder's queue | Chosen. A mark is one more entry, and is queued only if an add follows it. |
| For an adder with no marks, the fast thread looks at the end of each bin | Chosen as the default, so that old programs stay right. It costs them two more wake-ups a tick. |

A program that adds one lump in `Observer::on_tick` would be dated into a single bin, and three lumps in one window read as 1.5 times the rate. We could
have removed the call. Instead the base method notes that it was not overridden. If one observer does override it, ticks wait for the first thread and are
spread over their span, as in 0.4.0.

## The record

| format | bytes a key | why not |
| --- | --- | --- |
| One block of exact entries for each bin | About 15 | Three times the entries at every meter. Estimated, not built. |
| Today's block, and a column of shares | 7 | The block reorders its entries by width, so the column would have to follow. Not built. |
| A word with the key, two small floats and two shares | 8 | Chosen. It needs no sort and no decoder. |

One set of shares serves both counters. Where both have limits and their shares differ by more than 1/32, each bin gets a record.

We guessed that 167 records a frame would reach down to about 8.5% of a share. Wrong: the repeated heads take room too, and nearly every first frame is
full. `meter_benchmark scenarios/kestrel.toml 100 150` gave these sums of the cuts, where anything over 0.1 is reported as a weakness:

| change, each by itself unless noted | frames a signal | sum of the cuts |
| --- | --- | --- |
| None | 1.15 | 0.104 |
| A second frame from a tenth of a share, not an eighth | 1.27 | 0.100 |
| Each further frame from 1.21 times the last one's level | 1.17 | 0.102 |
| That, and wanting entries down to 6.8% of a share | 1.17 | 0.102 |
| That growth, and heads from 2% of the limit, not 1% | 1.15 | 0.101 |
| A tenth, and heads from 2% (chosen) | 1.20 | 0.099 |

That is too near the bound for comfort. The growing level also broke the test of cuts that must be reported, and was dropped.

All replicas together may now send 20,000 frames a tick, not 6,000, and one replica 128. A frame holds 158 records where it held 270, and `big-carpet` brings
10,000 floods through the same 50 ingresses, which needs 66 frames from each. With 50 frames, over 1,250 floods were missed in `meter_benchmark`.
Choosing the largest again for each of those frames took 0.6 ms a tick, so frames after the second are in no order.

The count-min sketch for sprays is gone. The exact lane needs the whole tick sorted anyway.

## The fast thread waits for nobody

Other threads hand it work and wait for that, and it leaves work for the first thread in a ring whose slots it also frees. Its lock remains only for
`exclusively`, which an application calls on purpose. It can still meet another thread in the allocator, since a report is decoded into vectors.

## What went wrong

| fault | how we knew | fix |
| --- | --- | --- |
| Raising the wire version made disk 3 unreadable, because stored frames begin with it. | The test of old folders, two minutes after it was on main. | Disk version 4, which converts them. |
| Heads were repeated under a new era's label. | Seeds 12, 220 and 230 flagged 0.9. | They are dropped with their era. |
| An adder went back to its queue while its overflow table still had counts, which were then spread over the same time. | A backlog at 0.8 read as 1.06 to 1.10, in 4 of 80 runs under load. We first blamed the meter. | It stays in the table until that is collected. None of 40 runs failed. |
| A starved first thread filled the queue between the threads. The overflow table had 32 untouched bytes a key, so page faults at real-time priority took the machine. | `kestrel` on a slow machine: 176 to 427 MiB a replica, and one run in three missed 58 floods, with a p99 of 579 ms. | Four bytes a key, touched at the start. 100 MiB, and a p99 of 22 ms, in one run. |
| A spray grew the tick's arrays. The faults made the tick late, and a late tick is larger. | `spray`: 337 MiB, 23 floods missed, a p99 of 616 ms. | Room for 100,000 adds from the start, together with a higher priority for switches and meters. 111 MiB, none missed and 29 ms, in one run on another machine. We did not measure the two apart. |

The last two show the price of real time: whatever the fast thread does slowly, it does before everything else. A tick of far more than 100,000 adds still
grows its arrays.
