# 9704. Thousands of floods on starved cores have extra records

Status: fixed

## Found by

A model played 2,000 floods of 40 pps for 6 s on as many hosts, under `host_pps = 10`. Four replicas shared four cores, on a machine with five times as many busy threads as cores.

## How it showed

Two runs listed 4,540 and 2,882 records. One run of release 0.9.2 listed 2,000.
In the second run a host often had two that overlapped: a part of the flood by its samples, and one by the meters' sums. No record had `missing_ingresses`.

## Cause

The first guess follows, and the fix has the rest. [9702](9702-samples-expire-before-their-record.md) loses samples in this way. So may an ingress that packs its batch after the sampler has thinned them.
What the meters counted beyond the samples then gets a record of its own, which under a host's limit names the same victim.

## Fix

The same run on one starved core gave records of 3 s for floods of 6 s, with no mark. Samples were lost in silence in two places, and what the meters had beyond them became a second record.

- An actor dropped the samples that had waited 20 s for their record, and forgot their subject. It now keeps the subject, and the record names the ingress as missing.
- A busy ingress keeps only a thin sample of what is over a second old, so one that learnt of a small flood late no longer had its start. It now says for which time it has too little.
- A subject of one address has one victim. What the meters or unlisted samples add is now a part of that victim's attack.

With those, 64 records were still short and unmarked, since their first sample came just after the loss. A loss next to a record now marks it too.
A starved actor still writes its records late: 2,000 took over a minute on two cores shared with other work.

## Test

Three tests of `SeededRecords`: `ARecordWhoseSamplesWaitedTooLongSaysSo` and `OneHostsFloodHasOneWholeRecordThoughItsSamplesAreLost`, which failed before, and `ARecordSaysSoIfABusyIngressNoLongerHadTheStartOfItsFlood`.
