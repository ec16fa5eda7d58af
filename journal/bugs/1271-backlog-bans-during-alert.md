# 1271. A backlog with true times got a host banned during the alert of a harmless burst

Status: fixed

Release 0.7.0 ended it, by [proving counts with the meters' dated sums](../true-records.md). What follows describes 0.6.1.

## Found by

The outside check of the record of requests, run by a model.

## How it showed

A tracked /32 had an alert from twice the limit for 30 ms. Within its hold time came a publish of a tenth of the limit for 30 s, which said that it had ended a minute before. The host was banned, in 3 runs of 3.

## Cause

Counts with no packets are proved by what the exact totals gain between two looks. The times of a call reach only the fast lane, so the actors took the backlog for traffic of the last 0.4 s.

## Fix

An alert now has about the most that can have passed: its peak, over the time from its first window over the limit to its last. Gains wait for up to 2 s until that is as much as a ban needs.

The meters give only the fullest window of each list, so this is an upper bound. Two harmless bursts under one alert reach it if they are half a second apart, and so does one of about seven times the limit. A backlog then still bans. A whole fix needs the meters to report dated sums, or updates to carry the age of their counts.

## Test

`test_a_backlog_during_the_alert_of_harmless_bursts_bans_nothing` fails without the fix for one burst, and is expected to fail for thirty. `Canvass.CountsThatTheMetersHaveNotSeenAreOldOnes` and `Detector.AnAlertKnowsAboutHowMuchPassedOverTheLimit` test the parts. The finder's script passes.

## Cost

A ban on counts with no packets may wait for the next list of rates. The first form of this fix cost far more, which was [1333](1333-lumps-of-counts-banned-late.md).

## Tried

We read the mark for counts that are held back as a way to say that an update is old. The next update clears it, so an actor that looks ten times a second can miss it. A client that reports once a second would also have stopped all such bans. It was not built.
