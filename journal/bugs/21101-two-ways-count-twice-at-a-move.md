# 21101. A move counts twice what two of a router's addresses both bring

Status: fixed

## Found by

A model as tester of the fix of [16402](16402-move-of-probes-counts-twice.md), on 7612ecf4. Its kind is "wrong", it breaks P1 and the promise that a move never counts anything twice, and it needs only plain use. It is new: release 0.13.0 passes the same script.

## How it showed

A router sent the same 1,000 datagrams a second from two addresses to both replicas. Each address had the shorter way to one replica, by 20 ms.
After three moves, the total was 22 to 41 packets too high, in 3 of 3 runs, with sFlow and with IPFIX. With one address nearer to both replicas, it was exact.

## Cause

It was read in the code. Both replicas take the two ways for two streams, so the cut has an end for each, such as 100 for the first address and 80 for the second.
The new owner gets 81 to 100 first by the second address. They follow that stream's end, so they count, and the first address's are dropped as their copies.
`may_be_later_end` blocks them only while the other end has not come. Once it has, it is matched to the other stream, so "the later end holds" does not apply.

## Fix

Commit 2e1acee3, which the tester's build lacked, already refused what came before the other end. One datagram still counted twice at each move, which was that end itself, by the other way.
A datagram that is the same as any end of its part now never counts. Once one has shown that the router has two ways, nothing counts that is numbered below a recent end of the same run, whenever it comes.
The datagrams between the two ends are reported as left out, though the old owner has counted them. Copies that are numbered or packed in another way for each address are not matched, and were not tried.

## Test

`Handover.WhatComesByTwoWaysCountsOnlyAfterTheLaterEndWhicheverWayIsShorter`. The tester's script got 3 packets too many in three moves before this fix, with sFlow and with IPFIX.
