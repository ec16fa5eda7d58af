# Each region judges the world's sum

## The problem

A backbone's regions are up to 340 ms apart. One set of meters adds up to 173 ms to some flags, so each region needs its own, and each of those must know the world's traffic.

## The two designs

**All signals** gives every meter every signal. It needs no more than late bins, which the cells take already, and lateness judged by the path.
It is [a patch](regional-sums-all-signals.patch) of two lines, since meters in replicas still work that way.

**Two levels** gives a meter its own region's signals, and the others' sums of heavy keys. docs/protocol.md has its rules.

`meter_benchmark` gives each of the eight meters of `scenarios/world.toml` one core, with no network and no helper threads. These are the ranges of three runs on 32 EPYC cores that ran nothing else.
A carpet is twice the limit for a second. What crosses is counted once for each other region, without headers, and the product sends it twice.

| | all signals | two levels |
| --- | --- | --- |
| Ordinary traffic: Mbit/s that cross | 2,951 | **574 to 616** |
| Cores of all meters | 5.1 to 6.6 | **3.5 to 4.0** |
| The cuts | 0.100 | 0.113 |
| 1,500 floods through 160 ingresses: Mbit/s | 11,196 | 3,858 to 3,991 |
| Median flag over light, ms | **7 to 12** | 15 to 37 |
| 10,000 floods through 100: Mbit/s | 31,604 | 5,516 to 5,648 |
| Median flag over light, ms | **119 to 175** | 350 to 390 |

One core carries neither design through either carpet. Both fell 300 to 540 ms behind, and left some floods unflagged when the run ended. So the carpets' rows show the bound on what crosses, and that two levels are not yet the quicker there.

On real processes, the whole of `world.toml` does not fit 32 cores with either. No update was saved in time. There were no wrong totals or false flags.

| three runs | all signals | two levels |
| --- | --- | --- |
| 8 s of `world.toml` | None ended within 45 s. | One did not. Another missed 34 of 146 floods, and the two had 60 and 67 ms over light at the median, and 546 and 637 at p99. |
| Cores of switches, and of meters | | 9.4 to 9.6, and 6.9 to 7.0 |
| Mbit/s between regions, both lanes | | 3,603 to 4,337 |
| With the smaller carpet: floods missed of 1,583 | 1,577 to 1,579 | 1,568 to 1,577 |
| Mbit/s between regions | 7,296 to 8,599 | 5,048 to 5,636 |

**So the target of 25 ms over light is not met on one machine at the whole load.** Two levels stay, because only they keep within the 6 Gbit/s between regions, and cost less without an attack.

## Where the protocol is not short of cores

| | over light: p99, worst | in the flood's region, p99 |
| --- | --- | --- |
| Simulated `world.toml`, 400 replicas with 10 entries a tick, 2 s | 11.9, 11.9 ms | 38.8 ms |
| The same with 40 replicas and 100 entries, 6 s | 13.5, 13.6 ms | 39.8 ms |
| `continent.toml` on real processes with 19 replicas, on three busy cores | 25.3, 25.3 ms | 31.3 ms |

In a simulated `world-faults.toml` with 40 replicas, the flood that began as the core died took 185 ms over light, and those that entered while it was dead up to 97. That run was stopped after 49 of its 50 s, with no flag missed.

The simulator's run of 1,200 replicas is `simulate --scenario scenarios/world.toml --scale 3 --seconds 2 --prefixes 20000 --prefixes-per-tick 10`. It did not end within 20 minutes on a busy machine, where 400 took 12. So it has no figures yet.
In one run of `meter_benchmark` with 1,200 replicas and the same limit, on a busy machine, the meters fell 0.5 s behind on one core each, about 1,000 Mbit/s crossed, and the cuts were 0.26. That shows no bound on a meter's load.

## Choices within two levels

- **A heading follows from the signal alone.** If two meters could put one count in different classes, the greatest of each class would count it twice. A repeated head took the error of the signal that carried it, so a tick's label now has its class.
  A count that is over the limit by itself is exempt from thinning, but that depends on the meter's limit. So it is a mark on the sum, and no class.
- **A region goes by a digest of its name,** since files that differ number the regions differently.
- **Samples and counts with intervals are summed too,** under their exact dates and with no cut. Forwarding each entry would have needed a second way to tell copies.
- **Each sum names one ingress,** drawn by size from its latest counts. That gives alerts their ingresses and regions for two bytes. Shares of 0.25 and 0.375 came out within 0.06.
- **Spans of evidence may end at a far region's last count.** Spans that run to the present lack 200 ms of that region, and missed three times the limit for 100 ms.
- **The cut is 1.8% of a region's share.** The signals' own cuts already take 0.10 of the weakest flood's margin of 0.15, so on a map the status lets the regions' cuts use what loss leaves.

## What failed

- Sending by growth times the square of the wait let a flood of six times the limit wait behind a carpet of 25,000 in two of three seeds. The rank now has the sum's size, and floods that have been over the limit for two rounds wait 16 times as long.
- A meter began a replica's run at the first tick that it heard. Signals that are sent again after a failover overtake each other, so those floods were missed. All signals had hidden that.
- Sending at once only the sums above an eighth or a quarter of the region's share, and repeating fewer, took 598 Mbit/s down to 573, 554 and at best 515. Most of what crosses is the sweeps of light keys, so the simpler rule stayed.
- The tally's first index was a hash map, and each record waited for three cache misses in turn. Finding a batch's rows before using any took it from 13,700 samples of a profile to 6,300, beside 3,500 for the cells.

## What came next

[A later entry](light-keys-on-a-map.md) leaves light records out, lets a carpet's keys rest, and has the runs that meet the target.
