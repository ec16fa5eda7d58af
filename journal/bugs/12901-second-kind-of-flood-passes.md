# 12901. A second kind of flood passes policing whole

Status: fixed

## Found by

[An outside check](../runs/outside-check-policing.md), run by a model.

## How it showed

With limits of 5,000 pps on fragments and on SYNs, and 30,000 pps of each to one host, the SYNs were held and every fragment passed. `status` said that nothing was wrong. UDP from 53 hid fragments in the same way.

## Cause

Two kinds that could share a packet counted as nested. So the excess of one was taken off the rate of the other, although they shared none.

## Fix

A limit is narrower only if the other counts all of its packets. `status` names a wider limit that is held only loosely.

## Test

`KindsThatOnlyMayOverlapAreEachHeld` in `tests/unit/service/drop_book_test.cpp`. The finder's script then showed both kinds dropped.
