# 1333. Floods of counts were banned late or never (also 1334)

Status: fixed

## Found by

The outside check of the fixes to bans and sFlow, run by a model. It came with the first form of the fix of [1271](1271-backlog-bans-during-alert.md), and was never released.

## How it showed

A client reported once a second. Floods of 1.3 to 3 times the limit were banned after 26 to 48 s, where 0.5.1 took 2.1 s. With aggregators and a report every 100 ms, ten times the limit for 0.3 s was never banned.

## Cause

An alert's volume counted only the time between the fullest windows of its lists, and little of that if they were far apart. The actors read it only once a second. Gains that waited for it were joined into one long span, which proves less.

## Fix

The volume is now the alert's peak over all the time that it has been over the limit. An actor reads it at each look, and gains wait apart.

## Test

`test_a_flood_that_is_reported_in_lumps_is_banned` and `Detector.ThatHoldsForCountsThatComeOnceASecond`. The first fails without the fix. The finder's scripts then saw the bans after 2.2 s and 0.4 s, in one run each.

## Cost

The bound is looser, so more of 1271 is left.
