# 8202. A host's flood gets a second record for its whole prefix

Status: fixed

## Found by

Ordinary use of release 0.9.2, by a model.

## How it showed

Fourteen floods, each to one host through three ingresses at 60, 30 and 10%, had 15 records.

## Cause

Not traced in the old code. It judged the rest of the traffic, and compared the meters with the samples, by the time of the look, whether or not every ingress had answered.

## Fix

[Records now go by the traffic's time](../records-by-traffic-time.md). The rest is judged only in steps that every ingress has been heard past.

## Test

`SeededRecords.FloodsThroughUnequalIngressesHaveNoRecordBesideTheirOwn` plays the case with stalls. It drives the new machines, so it was not seen to fail on 0.9.2.

Another model played the steps once on each release, over sFlow at one in ten. Both listed the right 14 records, so the bug has still not been reproduced, and the fix rests on the design.
