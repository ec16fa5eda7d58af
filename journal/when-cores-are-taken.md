# When cores are taken

## The problem

On a disturbed host, `kestrel` once missed every flood for 20 s, and most misses were unreported ([12003](bugs/12003-kestrel-blind-on-a-disturbed-host.md)). On a full one, the own totals of `world` stayed up to 41 s old ([12103](bugs/12103-starved-replicas-stay-behind.md)).
Neither had been traced. Both were reproduced on 7 cores, beside a program that spun on each core in real time, in random spells.
The builds were by clang, and the machine was busy with other work, so equal runs differ much. Unlike a hypervisor, that program lets threads move to another core.

## Blindness

These are runs of `kestrel` with 90 replicas for 12 s, which takes 6.4 cores when nothing disturbs it. Most rows are single runs, and the spells lasted 30 ms on average.

| share of each core taken | release | missed, of 142 | unreported |
| --- | --- | --- | --- |
| 30%, 50% | 0.11.0 | 0, 0 | 0 |
| 50% of all cores at once, in spells of 50 ms | 0.11.0 | 0 | 0 |
| 45%, with each thread in real time tied to one core | 0.12.0 | 0 | 0 |
| 70% | 0.11.0 | 2 | 0 |
| 78% to 80% | 0.12.0 | 142, 108, 133 | 40, 28, 10 |
| 79% | With the benchmark's fix | 40, 142, 142 | 0, 0, 7 |

The bad runs look like the one in the bug: no flood was flagged by all, and the largest replica took 40 to 60 MiB more. The 609 s of waiting there would be three quarters of 32 cores for 25 s.

**The cause is a lack of capacity.** A late tick brings its whole backlog, and costs as much as the ticks that it replaces. It lets the host's other ticks pass after each part, and a round of those took about a second.
So the turns of the busiest replicas came up to 4.6 s late and lasted as long, for at most 0.25 s of processor time. They read no rises meanwhile.
Reading rises within a turn would not help, since a round is longer than the 650 ms after which a rise starts no alert.

**The misses were not hidden behind a report of health.** In a run that recorded those too, there were three, all before the first flood. Two things made a miss count as unreported.

- The benchmark noted a weakness when its report was made, and then nothing until the node counted as stalled, 1.5 s later. A scrape in between gets that report. The benchmark now records each report that it sees.
- The thread that stands for a scrape sometimes got no core for 3 s. That is left. A shorter slice for it left 12 of 99 misses unreported, and nice -10 left 17 of 64, both before the benchmark's fix.

I had guessed at unsure clocks, and at replicas that give up real time. In the traced run none gave it up, and the bad runs showed no `clock_error`.

## Replicas that stay behind

This was a map of two regions 172 ms apart, with 75 replicas and rollups as large as those of `world`. Its witnesses had the real time that they get on 32 cores.
The program took 24% of each core throughout, and much more for 6 s of the 20. The replicas did not recover when those 6 s were over.

A trace of every rollup showed that first threads ran only every 1 to 5 s, and then wasted their time in three ways.

| cause | what was built |
| --- | --- |
| A whole rollup takes 9.4 MB and leaves in 200 ms, but the queue of pages held 8 MiB. A thread that did not run in those 200 ms always lost its end. | The queue holds 24 MiB. As before, 8 are touched at the start. |
| A thread that had stood still gave up rollups as stalled or missed, while the rest of their pages lay in its queue. | While pages wait, it gives none up. It also adopts each rollup before it takes the next, where it had piled them up in fresh memory. |
| A replica that got no whole rollup turned to the next witness. Soon all three sent them, to everybody who was behind. | The time until it turns counts from its last standstill. |

| each run, in order | before | with all three |
| --- | --- | --- |
| Age of own totals, p99, s | 14.8, 14.8, 15.8, 18.7 | 9.7, 11.6, 14.5, 10.3, 19.9, 9.6 |
| Convergence, s | 2.1, 3.3, 3.4, 3.3 | 1.5, 2.8, 2.5, 4.0, 5.0, 0.7 |
| Whole rollups sent | 39, 28, 33, 25 | 16, 13, 20, 21, 24, 9 |
| Times that a replica gave one up as stalled | 158, 310, 467, 178 | 1, 20, 2, 8, 16, 0 |
| The largest replica's MiB | 187, 182, 178, 163 | 142, 191, 157, 152, 193, 145 |

The queue alone gave 12.8 s and 3.2 s in one such run. After a milder spell of 3 s, it gave 4.1 s and 0.6 s, against 17.2 s and 3.0 s, in one run each. The other two were not measured apart.

So whole rollups now get through, but **the bounds are still missed, and the worst run was no better.** The slowest replicas now take their rollups in order, more slowly than those come, because the host has nothing to spare for catching up.

## What failed, or was not built

- **The first thread's long slice** seemed the likely cause of its waits. With the usual slice the age was 18.7 s against 17.7, under a steady 33%.
- **Beginning no fetch while pages wait** spared about two thirds of the fetches, but gave ages of 12.9, 13.1 and 19.3 s. It is three lines at the start of `RollupIntake::fetch`, and was not kept.
- **Spacing whole rollups 1.2 s apart** had one run, in which only one was needed, so it shows nothing. It would also delay every restart that follows another.
- **Letting those who are behind rest in turns,** unsubscribed, would give the others the spare time that catching up needs. It is the next thing to try. It would lengthen convergence by the longest rest.
