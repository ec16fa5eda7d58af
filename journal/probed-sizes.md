# Probing the sizes of datagrams

## The problem

A switch chose a trunk's size from the routes at the two ends. With hosts at 9,000 bytes and a path that dropped what was over 1,500, 98 of 1,000 floods were flagged, and `status` blamed links and load. Light traffic fits in small trunks, so the fault showed only in a storm.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Make 1,472 the default. | Safe, but jumbo networks lose their gain, and a path of 1,400 stays unexplained. |
| Forbid fragments, and heed ICMP. | The paths in question send none. |
| Narrow the trunks when signals are lost. | The first storm is missed each time, and overload looks the same. |
| Pad each Welcome. | The clocks are measured by those, and a lost one is taken for a dead switch. |
| Trust a size for a fixed time after each answer. | A witness that falls behind would get six times as many datagrams, just when it can least bear them. |
| Trust it until only smaller probes come back. | Chosen. Silence then says nothing about sizes. |

## What was built

`PathSizes` has no timer. It probes when a Hello comes, so it costs nothing for a node that is away. Probes leave through the same queues and sockets as trunks.

It tries two sizes: the largest that the routes allow, and `datagram_bytes`. A search for those in between would gain little, since operators can set `trunk_bytes`.

A frame cannot shrink while the cluster runs, so a path that drops `datagram_bytes` can only be reported. The answer is padded too, because most full datagrams go from a replica to a switch.

## Numbers

| case | result |
| --- | --- |
| The 1,000 floods above | All are flagged. |
| A path narrows under running nodes, in simulated time | Trunks are small within 0.6 s. |
| 20% loss each way for a simulated hour | No report. |
