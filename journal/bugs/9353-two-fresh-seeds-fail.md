# 9353. Two of 3,600 fresh seeds fail

Status: open

## Found by

Seeds 93510000 to 93511199 and 93520000 to 93522399, which a model ran after probes of datagram sizes were added. The numbers of seeds hold for that commit, "Rely on a size of datagram only while its probes come back".

## How it showed

- Seed 93510256 breaks P8. Just after a leaf is killed, a replica has not flagged one of three floods of 1.15 times the limit in 50 ms. It reports that signals are being lost.
- Seed 93521990 breaks a bound. A witness sends 2,180 datagrams a second during a throttle, against 1,610 in health.

## Cause

Neither was traced.

In the first, sockets overflow throughout the run: 105,418 datagrams are dropped. It passes without probes, with 97,151 drops, but every further datagram changes a seed's draws. No probe is sent after the first 10 ms, and the failure comes at 426 ms.

The second fails in just the same way without probes.

## Test

None yet.
