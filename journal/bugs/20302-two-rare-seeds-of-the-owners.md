# 20302. Two seeds of the routers' owners fail, in 24,000

Status: open

## Found by

6,000 seeds of each test of `SeededOwners`, of which CI plays 40. Neither was shown on real processes, or tried on 0.13.0. No seed counted a packet twice, or lost one unreported.

## How it showed

- Seed 4975 of `UnderPlannedChangesEachPacketCountsExactlyOnce`. A router that sends in batches restarted three times in 25 s, the last time just after a move. The first datagram of a sub-agent was left out, and reported.
- Seed 4777 of `UnderFaultsEachPacketCountsOnceOrIsReported`. After a restore, an owner that had not read the table and the router's holder both signalled a packet, as the owner's outage ended. The total was right.

## Cause

Neither was traced. In the first, the end of an earlier life probably blocks the new life's low numbers.

## Fix

None. Taking any lower number for a restart once an end has come would mend the first if that guess is right. It could count twice where both replicas take one stream for two, so it was not built.

## Test

Set `TALLYCAST_OWNER_SEEDS=5000` for those two tests of `service_test`.
