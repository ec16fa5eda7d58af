# 12002. With regions, a time server that is not beside a host hides its floods

Status: fixed

## Found by

The first run on [separate machines](../separate-machines.md), with chrony and one time server in Europe. Floods of twice the limit were missed unless they entered in Europe alone: 1,498 flags of about 1,740. `status` did say that the clocks were unsure.

## Cause

A node stated its daemon's bound as its error. That bound is half of the round trip to the server, so it was 44 ms in America and 88 in Asia, where chrony estimated 0.1. Traffic counted for one part in so many milliseconds.
Even a server at each core would have left an ingress 15 ms away with a fifteenth. Every test on one machine had given its clocks no error.

## Fix

A host that agrees with the round trip to a switch of its region is as good as that switch's host. Any other synchronised host is assumed to be within 3 ms, and is given up if two switches contradict it and none bears it out. They allow it half of their round trip and 8 ms.

A reviewer noted that an ingress which takes its time from its core does so over the path that checks it, so a lopsided path fools both. That is the assumption which one region has always had, and the promises now state it for regions.

## Test

`ATimeServerAtEachCoreIsEnoughForItsFarthestIngress`, `ATimeServerAcrossTheOceanHidesNoFloodOfTwiceTheLimit` and `AClockThatIsAsWrongAsItsDaemonAllowsIsGivenUpWhereRoundTripsShowThat` all failed before.
