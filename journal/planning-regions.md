# Planning a cluster on a map

## The problem

For 400 ingresses in six regions, `init` asked for 92 core hosts, and gave 321 replicas another region's leaf. It knew no places, and it assumed hosts that carry 130,000 datagrams a second, a figure from virtual machines behind a tunnel.

## Choices

| question | choice | what else was weighed |
| --- | --- | --- |
| How does a node know which region is nearest? | The operator states round trips, and one pure function orders all nodes by them. | Measured ones need no file, but two nodes could then disagree on who stands in for a lost core, and a node would have to greet every region. |
| Must every pair have a path? | No. The others are the shortest way through stated ones. | Eight regions have 28 pairs. |
| How are regions numbered? | As the paths first name them. | By the nodes, a shard's view, which lists only its own witnesses, would number them differently. |
| What does a host carry? | 2 million datagrams a second, the line rate of 25 Gbit/s. It is arithmetic, and no such server was measured. | With 10 Gbit/s, rollups to 110 replicas need leaves, and the same map needs more than three servers in its larger regions. |
| May nodes share a host? | Switches and leaves mostly send, and witnesses and aggregators mostly receive, so one of each kind may. | |
| Where do the witnesses go? | To the three regions that give the mean replica the nearest second witness. | The three largest regions can be far apart. |

The map of `world` now fits two or three servers in each region, so 12 to 18 in all.
