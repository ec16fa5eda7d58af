# Regions on separate machines

## The questions

On one machine every node shares a clock, a kernel and a page cache, and the delay is our own. So three things cannot be seen there.

1. Do flags and totals hold when each host has its own clock, kept by chrony across the ocean, and the kernel says how good that is?
2. Does a core that loses power, and with it all that it has not synced, come back with no saved update lost? Does a real cut heal?
3. Is the time over light that the simulator gives also that of real processes, when they are not short of cores? `world` fills one machine, which hides that.

The smallest cluster that answers them is the manual's: three regions, each with two core hosts and two ingress hosts, and one time server.
