# 12201. A node on a full host showed no weakness in time

Status: fixed, as far as a node can answer

## Found by

`world` on 0.11.0, where 16 of 51 misses had no weakness shown within 2 s. Another run had 82 of 146.

## How it showed

Nearly all weaknesses were shown at 0.9, 1.9, 2.9 s and so on, and some replicas showed none for over 2 s.

## Cause

The fast lane had found them. But threads in real time filled the cores, so the kernel gave all ordinary threads 50 ms in each second. A thousand of those waited, each for a slice of 3 ms, and the monitor was one of them.
The monitor also logged new problems before it gave out its report, and the log waits for another ordinary thread. A stall that had ended left no trace for a later scrape.

## Fix

The monitor runs at nice -19, and it and the threads that answer HTTP ask for slices of 0.3 ms. It gives out its report first, and keeps `stalled` as a lapse.
A thread in real time could have told the benchmark of each stall in time, but no user, so there is none.

What is left: where ordinary threads run only once a second, 2 s cannot be assured. With only the priorities changed, a carpet on `world` left 1 of 6 misses unreported.
The counts above were also too high, because the benchmark [left out reports that were still being shown](../when-cores-are-taken.md#blindness). Without that error, three runs that had a fifth of their cores left 7 of 324 misses unreported, where a node answered nothing for 3 s.

A node could also claim sight falsely, since a list could be 1.5 s old when a report used it, and the report 1.5 s old when it was given out. A report now bears the date of its list. Whoever asks for it 1.9 s after that date is told that the node is blind.
And a node that had no list yet claimed sight for its first 1.5 s. It is now not ready until it has one. A node with no core still cannot answer at all, and the manual says to take that for blindness. No starved run was made with this.

## Test

`Monitor.ANodeThatStandsStillIsBlindWithinTwoSecondsAndUntilItGoesOn` has the lapse, and `Monitor.ANewReportClaimsNoSightOnAnOldProof` the date. The priorities have only the benchmark.

## Cost

None was measured.
