# 10002. Lists are slow on the small side of a cut

Status: fixed

## Found by

The model that made the commands work [with regions](../operating-regions.md), by hand.

## How it shows

With 340 ms between regions, `bans` and `attacks` took 17 to 21 s on the side with one witness. Their answers were right. One of the waits was shortened afterwards, and they were not timed again.

## Cause

A replica with a stale list in hand called each actor beyond the cut, and waited for the call to time out. The command then asked the next replica, which did the same.

## Fix

With a stale list in hand, it calls only the actors that accept a connection within 300 ms and a round trip. All are tried at once. With regions, `attacks` always does so.
In the manual's three regions, `bans` fell from 9.2 s to 3.1, and `attacks` from 6.1 s to 3.7. The rest was not traced.

## Test

`lists_in_a_cut_test.cpp`.
