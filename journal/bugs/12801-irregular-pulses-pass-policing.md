# 12801. Short pulses that are rare or irregular pass policing

Status: partly fixed

## Found by

An outside tester. Over a veth, TCP under `host_mbps = 300` delivered 1,140 Mbit/s with one flow and 2,095 with twenty. It bursts for 25 ms, times out for 200, and bursts again. Twenty paced flows got 239.

## Cause

An ingress learns of a flood 20 to 30 ms after it begins, and forgets it as soon after it ends. Meters expect the next pulse only after three at a steady pace, up to 150 ms apart.

## Fix

For 30 s after a flood, each interface also [caps](../policing.md#a-cap-at-each-interface) what it passes, and needs no report for that.

## What is left

The cap holds each interface to one limit, so such pulses through many interfaces can pass as many limits. A limit that may hold a narrower policed one has no cap, and neither has the library's `Policer`. The manual states both.

## Test

`DropsOnlyOnceMoreThanItsAllowanceHasPassedInAWindow` and `DropsNothingUntilItsSavingsAreSpentToo` in `kernel_test.cpp`, and the two tests of caps in `drop_book_test.cpp`.
