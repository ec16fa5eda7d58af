# 16504. A flood that outruns the replica's reader ends all policing at that ingress

Status: fixed

## Found by

A model that tested the responses of 0.13.0 with real frames.

## How it showed

With limits on 100 kinds, a million packets a second outran the reader. That flood passed whole, and so did another host's.

## Cause

The kernel thins its records only once about 300,000 wait, and at that reader's pace those were far older than the bins that gauges read. Gauges also skipped every tick that had any sample in it.

## Fix

Gauges take thinned counts, and [late ones](16108-far-ingress-is-never-policed.md). Of samples that are rarer than one in 64, they take only records with four or more.

The reader's time goes into the kinds. So once a pass has had 4,096 frames that one rule drops, the limits for hosts and kinds count one in 16 of the rest. Totals stay exact, and so do the other hosts' counts. While that goes on, `status` says that those limits rest on samples.

With that, 2% of 1.02 million pps passed, and 41% of the other host's 60,000, on a busy machine. The tester's script cannot judge this, because it requires the reader to fall behind. Traffic that no limit drops can still outrun the reader. Policing then fails once the backlog is over 300 ms, and that case was not tried.

## Test

`Policing.HoldsAFloodWhoseCountsAreVagueOrThinned` has the gauges' part. The reader's part has no test that is independent of speed.
