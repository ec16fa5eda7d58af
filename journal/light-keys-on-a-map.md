# What a meter on a map leaves out

## The problem

In `world` the eight meters took 5.2 to 7.9 cores, where one region's three take under 2. They made 219,000 datagrams a second, which the switches then copied.
A meter's cost hardly depended on its region's size, so the imports were most of it. Each sum and each record also took a row and a cell in memory that no cache held.

## The roofline

The world's signals have 8 million records a second, and two regions have two meters, so 12 million are read. A bare add of each takes 8 to 14 ns, or 0.15 cores in all.
Half of them are of keys that are light in their region, and can never matter to a flag. The rest are of about 400 keys in each region.
With no round trip to spare, a region must send every key that has over its part of the 1.8% that the weakest flood can lack. That is about 2,500 keys, 50 times a second.

## What each change gained

`meter_benchmark scenarios/world.toml` on a busy machine, so trust the megabits, and only the ratios of the cores.

| | Mbit/s that cross | cores of all meters |
| --- | --- | --- |
| Before | 590 | 4.3 to 5.2 |
| Light records are left out before the tally, with 16,384 buckets. Cells have eight slots for pages, and labels are sorted by a digest. | 470 | 2.8 |
| 65,536 buckets | 389 | |
| A record that passes fills no bucket: 16,384 and 65,536 | 378, 336 | |
| **It fills a quarter, with 32,768 buckets** | **355** | **2.0 to 2.2** |

The old cut was for each bin, and a tick's count often lies in one bin. So keys crossed at half the rate that the bound allowed. A bucket now has a byte for each span of four bins, and is dated by the traffic, so late and resent signals are treated alike.

A meter leaves those records out of its own cells too. Otherwise its twin's sum could hold a record that had no row here, and count it twice. So the stated cuts rose from 0.113 to 0.118, under the 0.12 that is harmless.

If passed records fill nothing, every thin flood loses the whole 1.8%. With a quarter, a key of five times the cut keeps its bucket full, and loses only its first records.

These are 6 s of `world` on real processes. Release builds took turns on 32 cores with no other work, whose host had other tenants. Both filled that machine, and neither converged within 9 s.

| | f283043a | 5d993c53 |
| --- | --- | --- |
| Cores of meters | 6.1, 6.4, 6.7 | 4.4, 4.5, 4.5 |
| Their thousands of datagrams a second | 137, 141, 149 | 96, 96, 96 |
| Floods missed | 9, 0, 1 | 0, 0, 0 |
| Flag p99 over light, ms | 642, 116, 504 | 19.3, 17.3, **445** |

The third run's late flags were not traced. On a quicker machine, one run had 3.4 cores and 16 ms, and one of `continent` had 2.7 cores and 21 ms. About a core of that is the kernel's, for 14,000 wake-ups and 35,000 trains a second.

## A carpet

One region rests a flood for four rounds in five. On a map no round holds a whole window, so a key now has a turn by the *traffic's date*: the same 25 ms of every 240 in all regions, with no message.
Each meter decides by itself that there is a crowd. So floods count as over from half a crowd on, and for two paths longer than any meter rests them.

These are of 1,500 floods through 160 ingresses, added to `world`.

| | before | with turns, and a pause after a large turn of sums |
| --- | --- | --- |
| `meter_benchmark`: cores after 0.6 s | 7.4, and falling behind | 3.1 |
| Mbit/s that cross then, and at the peak | 1,200 and 4,500 | 550 and 3,100 |
| Real processes: floods missed | 6 | 0, 4 |
| Flag p99 over light, ms | 177 | 85, 65 |

The later runs also had changes to the replicas. The four misses were at one replica, and were reported. In the last run, meters also left out far sums of resting keys, which was not measured by itself.
**The target of 25 ms is missed at a carpet's onset.** For its first 200 ms no region knows of it, so every meter imports all of it, at about 150 ns a sum, and the machine is full.
With 10,000 floods through 50 ingresses, meters on one core each still fall 400 ms behind.

## Three times the replicas

| `meter_benchmark`, once each | 400 replicas | 1,200, with three times the limit | 1,200, with the same limit |
| --- | --- | --- | --- |
| Cores of the busiest meter | 0.29 | 0.64 | 0.89, and behind |
| Mbit/s that cross | 363 | 375 | 1,140 |
| The cuts | 0.118 | 0.118 | 0.269 |

So what crosses follows the traffic over the limit, and not the replicas.

`simulate --scenario scenarios/world.toml --scale 3 --seconds 1.6 --prefixes 2000 --prefixes-per-tick 2` takes 13 minutes of one core, and broke no promise. Its traffic is very thin, so it shows the cost of having replicas, and not of their counts.
Over nine tenths of the simulator's time was the audit of each replica's totals. That now compares each key once for a rollup.

| simulated | 400 replicas | 1,200 |
| --- | --- | --- |
| Flag p99 over light, ms | 11.8 | 11.8 |
| Datagrams and bytes to each region's meters | 1 | 2.5 to 2.8, and 2.3 to 2.7 |
| Datagrams and bytes from its switches | 1 | **2.9 to 3.5, and 3.6 to 5.5** |
| Mbit/s between regions: the fast lane, and both | 33, 633 | 37, 2,820 |

No meter's load grows faster than its region, but **the switches' does.** The kinds were not counted. The likely cause is the exact lane's vectors, which name every replica of the world.

## What failed, or was not built

- Resting a key at the moment that it rises would lose the flag elsewhere. Sums are rounded down, so the others would see 0.999 of the limit. It rests after two rounds.
- Letting one meter of a region speak for both would save a quarter of the imports. But a far meter that could not hear the speaker would lack the region for a round trip. It was not built.
- Letting each of two meters use one far switch would save a quarter of the datagrams. But far meters count lost frames for each sender, and would report twenty times the true loss at 5%. It was not built.
- I guessed that most sums were repeats of large ones. Of 620,000 a second, 59,000 were. A third were the first and only sums of keys that had just passed the cut, many by sharing a bucket.

## What to try next

A sum becomes up to three records, each of which reaches two cells. One add of all three bins would halve an import's cost, and with it a carpet's onset.
