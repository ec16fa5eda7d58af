# 9353. Two of 3,600 fresh seeds fail

Status: open

## Found by

Seeds 93510000 to 93511199 and 93520000 to 93522399, which a model ran after probes of datagram sizes were added. The numbers of seeds hold for that commit, "Rely on a size of datagram only while its probes come back".

## How it showed

- Seed 93510256 breaks P8. Just after a leaf is killed, a replica has not flagged one of three floods of 1.15 times the limit in 50 ms. It reports that signals are being lost.
- Seed 93521990 breaks a bound. A witness sends 2,180 datagrams a second during a throttle, against 1,610 in health.

## Cause

The probes are not the cause of the first. All 92 probes and answers pass in its first 5 ms, and with their results ignored the run has the same trace, to the last bit. It passes without them only because every datagram changes a seed's draws.

Its plan has aligned ticks, and sockets with room for 256 datagrams. Eight replicas each send about 128 signals at once, so even in health the switches get under half of them. The dead leaf then takes away one of two copies, and a flood of 1.15 times the limit is missed and reported.
So the simulator demands P8 of sockets that do not keep up. Its plans were left as they are.

The second was not traced. It fails in just the same way without probes.

Of [121,100 fresh seeds before 0.13.0](../runs/release-checks-0.13.0.md#seeds), three missed a flood of 1.15 times the limit and reported it. Two of those came just as a leaf or a switch was lost, like the first seed here, though their sockets were not looked into.
No witness passed its bound during a throttle. [Bug 123](123-failing-seeds.md) lists them all.

## Test

None yet.
