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

On real processes, once each: the meters of `world` went from 5.5 to 3.4 cores, and from 219,000 to 92,000 datagrams a second. About 1.1 cores of what is left are the kernel's: 14,000 wake-ups and 35,000 trains a second.

## A carpet

One region rests a flood for four rounds in five. On a map no round holds a whole window, so a key now has a turn by the *traffic's date*: the same 25 ms of every 240 in all regions, with no message.
Each meter decides by itself that there is a crowd. So floods count as over from half a crowd on, and for two paths longer than any meter rests them.

These are of 1,500 floods through 160 ingresses, added to `world`.

| | before | with turns, and a pause after a large turn of sums |
| --- | --- | --- |
| `meter_benchmark`: cores after 0.6 s | 7.4, and falling behind | 3.1 |
| Mbit/s that cross then, and at the peak | 1,200 and 4,500 | 550 and 3,100 |
| Real processes, once each: floods missed | 6 | 0 |
| Flag p99 over light, ms | 177 | 85 |

The second run also had other changes to the replicas. **The target of 25 ms is missed at a carpet's onset.** For its first 200 ms no region knows of it, so every meter imports all of it, at about 150 ns a sum, and the machine is full.
With 10,000 floods through 50 ingresses, meters on one core each still fall 400 ms behind.

## What failed, or was not built

- Resting a key at the moment that it rises would lose the flag elsewhere. Sums are rounded down, so the others would see 0.999 of the limit. It rests after two rounds.
- Letting one meter of a region speak for both would save a quarter of the imports. But a far meter that could not hear the speaker would lack the region for a round trip. It was not built.
- Letting each of two meters use one far switch would save a quarter of the datagrams. But far meters count lost frames for each sender, and would report twenty times the true loss at 5%. It was not built.
- I guessed that most sums were repeats of large ones. Of 620,000 a second, 59,000 were. A third were the first and only sums of keys that had just passed the cut, many by sharing a bucket.

## What to try next

A sum becomes up to three records, each of which reaches two cells. One add of all three bins would halve an import's cost, and with it a carpet's onset.
