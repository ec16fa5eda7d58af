# 8204. Stalls join two floods, and give an alert an earlier victim

Status: fixed

## Found by

Ordinary use of release 0.9.2, by a model.

## How it showed

With stalls of up to 0.9 s, two floods on one prefix became one record, and an alert named an earlier attack's victim and port.

## Cause

Read in the code. A record followed its actor's alert, and other nodes asked for an alert's victims by its age. A stall moves both.

## Fix

[Records now go by the traffic's time](../records-by-traffic-time.md). An alert is matched to floods by the common time of the traffic that raised it.

## Test

`SeededRecords.AreRightAtAnyDistanceAndOnStarvedCores`, and `test_separate_floods_keep_their_own_victims_while_the_replicas_stall` on real processes.
The second was not run on 0.9.2.
