# 16804. The record of exact published counts has a peak over the true rate

Status: fixed

## Found by

A tester, which was a model, in release 0.13.0.

## How it showed

A steady 90,000 packets a second were published over HTTP, in adjoining intervals. The alerts had peaks of 89,000 to 90,000, and the records of 91,000 to 108,000. One ended record changed when a region went down.

## Cause

A meter rounds the times of each sum outward, so that its rate is a lower bound. Adjoining sums therefore overlap. A record with no packets spread them over its plot, where the overlaps added up, and took its peak from the plot. Each actor follows one meter, so their peaks differed, and the list gives the highest among those that answer.

## Fix

Such a record's peak is that of its alert, or of any one sum if that is higher. The plot is cut at the peak, as before.

## Test

`Records.SumsWhoseTimesWereRoundedOutwardGiveNoPeakOverTheTrueRate`. On real processes, intervals of 1 s, 250, 100 and 20 ms gave peaks of 104,816, 91,719, 89,610 and 92,356 before. They now give those of their alerts, from 88,645 to 89,165. The loss of a region was not tried again.
