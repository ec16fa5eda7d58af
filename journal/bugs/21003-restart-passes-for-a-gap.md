# 21003. A router's restart is reported as millions of lost records

Status: fixed

## Found by

A model as tester of the fix of [16414](16414-large-gap-unreported.md), on bbbc48cc. Its kind is "wrong", and it needs a router to restart. It is new: release 0.13.0 passes the same script.
It is a false report, and no count is lost.

## How it showed

An IPFIX router's number was ten million below 2^32. Its exporter restarted, was silent for 12 s, and numbered from 0. It sent ten records a second throughout, and none was lost.
`ipfix_missed` rose by 9,999,950, and detection was `blind`. With a number of 2^30 before the restart, detection stayed `full`.

## Cause

It was read in the code. `FlowSequence::run_of` lets a run go on by a million for each second of silence, whatever the router's own pace, and the step from a high number to 0 wraps into that range.
So for a router whose numbers have been round once, the chance is 7% after a reboot of five minutes, and half after 36 minutes.

## Fix

A long step that ends at a lower number is a restart again. So a loss of over 2^20 records goes unreported if the numbers wrap within it.

## Test

`FlowLimits.ARestartAfterALongOutageIsNoGap` failed before the fix. The finder's script passes.
