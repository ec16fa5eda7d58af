# Regions on separate machines

## The questions

On one machine every node shares a clock, a kernel and a page cache, and the delay is our own. So three things cannot be seen there.

1. Do flags and totals hold when each host has its own clock, kept by chrony across the ocean, and the kernel says how good that is?
2. Does a core that loses power, and with it all that it has not synced, come back with no saved update lost? Does a real cut heal?
3. Is the time over light that the simulator gives also that of real processes, when they are not short of cores? `world` fills one machine, which hides that.

The smallest cluster that answers them is the manual's: three regions, each with two core hosts and two ingress hosts, and one time server.

## The first run

It had 13 virtual machines, with two cores each, an MTU of 1,500, round trips of 86, 173 and 236 ms, and 0.1% loss. `tests/hosts/machines.py` recorded 120 s, in which Asia was cut off for 15 s, Europe's core lost power for 12 s, and then all six core hosts did for 4 s.

Every read lay between what had been saved by its stated age and what had been sent, and all six replicas ended with exact totals. But **1,498 flags were missed,** which is bug [12002](bugs/12002-far-time-server-blinds-regions.md).

| what a synchronised host's error is taken to be | result |
| --- | --- |
| Its daemon's bound | It is never wrong, and was nearly blind. |
| 1 ms, as the manual assumed and the code did not | Not built. Detection would be called full, though a time server over a lopsided path is often worse than that. |
| Its daemon's estimate | Not built. That is only jitter, and was 0.05 to 0.4 ms. |
| The core's bound in its own region, and errors between cores only between regions | Not built. It assumes the least, but each meter would need classes of error for each pair of regions, and spread floods would stay hidden. |
| The least of its bound, its core's where the round trip agrees, and 3 ms | Chosen. The general error already allows for 4 ms at a cost of a fifth, so this needs nothing new in the meters. |

The cost is an assumption. If a distant server's path is lopsided by over 6 ms, and a whole region shares that error, traffic just under its limit can be flagged as it moves between regions.

## The second run

It had the fix, four cores for each host, and the same time server in Europe, traffic and faults. The recorder did not change.

| | first run | second run |
| --- | --- | --- |
| Wrong reads or totals | 0 | 0 |
| Flags missed in health, in the cut, or while Europe's core had no power | Most of 1,498 | 0 of 1,624 |
| Flags missed while no core had power, or had just got it back | Not told apart | 108, for 18 floods in 6.5 s. Replicas said `blind` from about a second after the loss. |
| Flag over light in health: p50, p99, worst, ms | 22, 52, 59, of the few | 21, **39**, 66 |
| The same in the cut | 18, 29, 29 | 23, 39, 62 |
| The same while a core was down or returning | 95, 116, 116 | 36, 111, 114 |

These times include the sFlow sender's own lateness, whose worst in a flood had a p99 of 14 ms, and the cost of clocks that are taken to be wrong by 3 ms. Publishes were refused on the far side of the cut, and while no core was up.

A model that reviewed the checker found what it would let pass: a late flag, a second false flag on a flood's own prefix, wrong bytes, and an answer called fresh past its bound. Times are printed, and not judged.

## Load

The same machines then ran `tallycast bench --real-paths --service-hosts 2`, once for each size. The scenario was `world`'s, with three regions and fewer replicas, each with its whole load. It lasted 30 s, and a switch was killed.
The time server was now about 1 ms from every host, as a stand-in for one at each core. The benchmark relates the hosts' clocks by its own round trips, so its judge allows them an error of 175 ms, and the times rest on the paths being even.

| | 24 replicas | 48 replicas |
| --- | --- | --- |
| Floods missed of 605, wrong totals and false flags | 0 | 0 |
| Flag over light: p99, worst, ms | 22, 27 | **60, 192** |
| In the flood's region, p99, ms | 47 | **78** |
| Million entries saved a second | 2.4 of 2.4 | **2.7 of 4.8** |
| Acknowledgment p99, s | 0.27 | **19** |
| Convergence, s | 0.4 | **5.6** |
| Datagrams a second that all switches sent | 139,000 | 347,000 |

So this cluster carries 24 replicas with every expectation met, and not 48. There the busiest switch sent 122,000 datagrams a second, which is about what one of these tunnelled hosts [can](ordinary-datagrams.md). Seven tenths of the switches' datagrams were rollups.
That cause was not traced further. The two clusters used about 10 core-hours.
