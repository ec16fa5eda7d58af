# Subjects that are not keys

## The problem

Operators set their limits for hosts and for protocols. With one number for a prefix, a busy /20 stayed in alert, and a limit that fitted a web server let a SYN flood pass. A host cannot be a key: an IPv6 /48 has too many, and nobody
needs their totals. Bans had the same gap, which the actors filled by polling every ingress ten times a second.

## The options

Only those in bold were built. The rest were set aside on paper.

| question | option | verdict |
| --- | --- | --- |
| Where do hosts travel? | Among the keys' records | One frame fewer. But at 100,000 pps and 400 ingresses one packet is 0.4 of a share, so a scan would raise the cut of every key. |
| | **In signals of their own, with their own tick numbers** | An ingress that lacks the limits shows as silent, and a cluster with none sends nothing. |
| What meters them? | A hash of the host as its key | A collision flags an innocent host. |
| | A second kind of meter | Late signals, intervals, samples and clock errors would be written twice. |
| | **The same signaller and meter, under lent keys** | The high bits of a key choose its limit, so their tables never change while they run. |
| Who gets a key? | Every host that is signalled | A scan brings ten million a second, and a key must rest for over a second. |
| | **Those that overflow a leaky bucket** | It hides at most 1/64 of a window, which the lists add to the cuts. |
| What proves a ban? | The dated sums in the lists | They come every 200 ms, carry no variance, and stop while a key rests. |
| | **The same limit with a window of `confirm_ms`** | A rise is the proof, and it comes at once. Samples then need the meter's stronger bound, about 60 where the actors' proof needs 43. |

A kind of traffic is only another limit's digest beside the same prefix, so it needed nothing below the packet path.

## What it costs

All runs were on one virtual machine with 32 cores, which other work shared. `kestrel` ran for 8 s.

| `kestrel` | cores in all | of the aggregators | flag p50, p99 (ms) |
| --- | --- | --- | --- |
| A build from before | 17.0 and 16.0 | 1.07 and 1.01 | 17.6, 18.7 and 17.4, 18.7 |
| With no such limit | 17.1, 19.3 and 16.4 | 1.06, 1.25 and 1.04 | 17.4 to 18.2, and 18.6 to 23.0 |
| `hosts = true`, the first version | 22.0 | 2.99, and behind | 36.5, 83.3 |
| A proof's bucket sees only what passed the first, loans are prefetched, and labels are read in place | 24.4 | 2.83 | 22.7, 33.1 |

Those three changes were not timed apart. The witnesses, whose code was the same, took a seventh of the cores in all five runs with no limit, so the differences there look like the machine's. No flood was missed in any run.
With hosts the meter's thread is nearly full, and `status` gives 1.3 times the limit as sure. That was measured before meters were divided among threads.

On a full routing table, where every packet is for a new host, the packet path takes 45 ns. It takes 72 with a limit for hosts, and 91 with one for a kind too.

The simulator flagged 1.15 times 100,000 pps through 400 ingresses, which is three packets a tick at each, beside a light scan. That took 11 s to run, so the test that stays has 120.

## From proof to route

The aim was 200 ms for 1,000 victims and 400 replicas. **It is missed.** These are single runs of `tests/cluster/measure_routes.py`, with every node on the one machine.

| replicas, victims | all banned (ms) | median and last route in GoBGP (ms) |
| --- | --- | --- |
| 400, 20 | 25 | 43, 43 |
| 400, 1,000, with every ingress asked about every attack | 1,782 | 2,218, 2,516 |
| The same, with only each alert's five largest asked | 906 and 1,100 | 1,536, 1,862 and 1,815, 2,101 |
| 40, 1,000, on 16 cores | 238 | 412, 701 |
| ExaBGP 4.2 alone, given 1,000 commands | | 228, 483 and 286, 589 |
| The same, given 10 commands of 100 routes | | 133, 256 |

So ExaBGP by itself takes longer than the aim, even with commands that the bridge does not use. The rest is mostly the one machine's: 400 replicas each keep 1,000 alerts in real time, and the actor's ordinary threads wait behind them.
In one trace the actor had told of all 1,000 proofs 75 ms after the first, and then spent 390 ms on their entries in the history.

We expected floods that begin one after another to be easier. With 1,000 floods of 1.5 s that began over 3 s, only 135 got a route at 400 replicas, and 226 at 200 on 16 cores, where `status` said that it was blind.

## Why floods in a row got no ban

We traced that for 0.9.0. Every flood was flagged. But the 400 replicas' fast threads and the switches' senders took nearly all 32 cores in real time, to pass and read the meters' reports.
The threads that read the inputs waited for a core for 0.8 s of each second, and the actor hardly ran for 5 s. Counts over 650 ms old enter no rate, so we take it that their proofs were never made.

These are single runs with 400 replicas and 1,000 victims. Other tests shared the machine, and some runs were profiled, so only the trend is sure.

| each change, on top of those before | routes, when the floods begin over 3 s | a fast thread's ms in a second |
| --- | --- | --- |
| 0.8.0 | 533 | |
| A switch paces its sends in a storm, only actors take proofs, and a crowd's packets are fetched after its bans. | 755 and 564 | 62 |
| Lists of hosts are rarer, and a proof's entry has only its rate. | 682 | 55 |
| A meter sends all replicas only each rise's own last repeat, and in a storm makes 200 reports a second. | 797, 998 and 910 | 47 to 50 |

Our first guess, that wake-ups were the cost, was at best half right: at 400 a second the threads were as busy, with the reports themselves. In the simulator, two meters' lists of 1,000 hosts fell from 17 Mbit/s to under 6, and
a second of 1,000 rises from 3.7 MB to 1.8. Whenever any rise had its last repeat, up to 47 others had gone to all replicas with it.

When all 1,000 begin together, the first two rows took the bans from about 1,000 ms to 123, and the median and last route to 496 and 894 ms. Three seconds later 827 attacks had their kind. Most of what is left is ExaBGP's.

**So bans can still be missed, and the aim of 200 ms is not met.** A replica needs a twentieth of a core for such a storm, which matters only where hundreds share a host. We did not give the inputs real-time priority, since a flood would then take the host.

## What is left of the polling

The actors still prove from packets the ban of an address that has no limit of its own, a ban of a whole prefix, and every Flowspec rule. The first could go if each prefix's limit were also a limit for its hosts, but every cluster would then pay the cost above.
The other two need packets, or limits that nobody has stated.
