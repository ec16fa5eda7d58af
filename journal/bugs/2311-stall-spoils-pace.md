# 2311. After one stall of a sender with no clock, its next backlog got a host under its limit banned

Status: fixed

## Found by

A model, while it ran the tests on busy cores.

## How it showed

`test_a_long_backlog_from_a_sender_with_no_clock_bans_nobody_and_its_flood_does[no uptime]` banned its host in 7 of 18 runs at a load near 120.

## Cause

`Arrears` took the pace from the least of three seconds. A stall of 600 ms made one of them short, so a later backlog seemed to be paid off long before it was.
That was shown in simulated time. The failed runs were not traced.

## Fix

The pace stays within a quarter of the middle one of the three.

## Test

`ExporterClock.NorDoesOneAfterAStallThatMadeThePaceUneven`, which proved up to four times the traffic without the fix. The cluster test is unchanged.

## Cost

Where traffic has really fallen after an uneven second, a ban of an address that was seen before waits a little longer.
