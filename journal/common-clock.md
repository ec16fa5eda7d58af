# One clock for the cluster, with no agreement

## The problem

A meter that adds whole bins needs every ingress to cut its ticks at the same instants. Until 0.4.0 each signal named its
end on the clocks of two switches ([signal-time.md](replaced/signal-time.md)), and the switches' clocks had nothing to do with each
other. That could place a tick, but not cut one.

Round trips were also the only source of time. An ingress whose way out had always been 20 to 40 ms longer than its way
back was placed 10 to 20 ms wrong. Traffic at 0.7 times the limit that moved away from it was flagged in 29 or 30 moves of 30.

## The options

Only the last was built. The others were weighed on paper.

| Option | Verdict |
| --- | --- |
| The hosts' wall clocks are the time | A stepped clock moves it, and can make a recording current. Many hosts are not synchronised. |
| The clock of the first switch that answers | Its death and its restart are two steps, which nodes take up to 100 ms apart. |
| Everybody moves forward to the latest clock that it has seen | With certain bounds, two far switches stay their distance apart. With midpoints, the errors round a ring of three do not cancel, and the time runs away. |
| Switches follow each other | It needs traffic between switches, which no firewall has had to pass so far. When all restart, the time is lost. |
| **Nodes carry the time between the switches** | Built. |

## How it works

There are two layers, so that a step in one cannot spoil the other.

`PeerClock` relates a node's raw clock to one switch's: an offset, a rate and an error. The hosts' clocks are only a
better instrument for this one hop. They are used if both kernels call them synchronised and the result lies within the round trip.
So a host that is stepped by a second changes nothing, and the common time never has to be the time of day.

`CommonClock` holds the common time as a line against the node's own clock. A Welcome gives it in terms of the switch's clock, and the next
Hello gives each switch the node's best line in the same terms. One switch is the keeper. When a switch and the node that greets it have both heard nothing of a
keeper for a second, the switch carries the line on under a higher term. Everybody follows the highest term. Two
switches may take over at once, which is harmless, because both carry on the same line.

A time base has a random *era*, which signals and rates carry under their signatures. Within an era a recording is too old, and
after the whole cluster has restarted it is of another era.

## What the error means

The error is what can be measured: what a round trip took longer than the quickest, and drift since. The quickest
round trip itself is kept apart, as the *span*. Adding it would call every far site weakened, and P8 assumes that it is even to within 2 ms.
The span still decides between two sources, or one lopsided node would teach its mistake to a switch.

Rates are measured, which leaves a doubt of 15 to about 100 parts in a million where there were 1,000. In `clock_rules_test.cpp`, with clocks that run
up to 998 parts in a million apart, all replicas stay within 0.4 ms of each other through 8 s of a one-way queue of 100 ms, and
through 10 s of deafness. They are within 1 ms from 170 ms after an outage of 20 minutes. On one loaded machine, 200 replicas at 15% loss reported a mean
error of 24 µs.

## What went wrong on the way

- A source's last word replaces its word before, so that a clock which has stood still is put right. Sources were first known by their
  node. A restarted switch then gave each node its own time back with more error, round after round, and all eight seeds reported over 1 ms within half a second. Sources are now known by their run.
- The first round trip to a restarted switch passed for the quickest. Behind a one-way queue of 60 ms, that moved a node by 30 ms
  with an error of zero. We looked for this after simulator seed 46 missed a flood through a replica whose time seemed to have stepped back by 30 ms. Other changes
  had by then altered that seed, so the link is a guess. The quickest round trip now outlives the run, and a line with a large error moves the time no farther than it must.
- To save a wake-up, Hellos were first sent just after a tick. On an uplink of 5 Mbit/s they then always waited behind the
  signal, and the error grew for as long as a spray lasted. After 40 s the wait would have passed for the path. They now leave just before the tick.

## What it cannot see

- A host that is wrong by less than half its round trip, and by more than [its daemon's bound](safe-guest.md#the-hosts-clock-3005), is believed. So is a lopsided path with no synchronised hosts.
- A one-way queue that never empties for 20 to 40 s becomes part of the path.
- When a partition heals, the side with the lower term steps by what the two have drifted apart, for up to 100 ms unevenly.

[clocks-that-disagree.md](clocks-that-disagree.md) says how the meter has since been made to allow for such errors and steps.
