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
