# 4010. One flood once gave two records

Status: fixed

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

Script 100 once gave two records for one flood, on a busy machine. Two more runs were right.

## Fix

That run left no log, so its cause is not known. One way to get two records is a flood that pauses for nearly the hold, and is proved again only after it. Records now start when their traffic did, and those that start within an earlier one's hold are joined. A flood that pauses for longer than the hold still has two records, as it should.

## Test

`AttackHistory.AFloodThatResumesWithinTheHoldIsOneAttackHoweverLateItIsProvedAgain` was seen to fail when later parts added no length. On real processes, a flood of 5.75 s with a pause of 1.75 s had one record of 2.0 s on release 0.9.1, and has one of 5.7 s now. The two records of the lead were not seen again.
So no test shows what may be left.

## Cost

None.

## Later

Another way to get two records on a busy machine was traced as [bug 6386](6386-starved-ingress-leaves-no-victim.md).

## The last fix

[Records now go by the traffic's time](../records-by-traffic-time.md). A flood is split only where its own traffic pauses for longer than the hold. `SeededRecords.AreRightAtAnyDistanceAndOnStarvedCores` and `test_separate_floods_keep_their_own_victims_while_the_replicas_stall` demand one record for each flood.
