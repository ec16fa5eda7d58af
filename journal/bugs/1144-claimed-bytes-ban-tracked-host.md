# 1144. Lengths that only the sender states ban a tracked host or prefix

Status: fixed

## Found by

The outside check of clients and connectors, run by a model.

## How it showed

Small frames whose IP header stated 9,216 bytes came through a mirror that gives no lengths. Their host was banned if it was tracked as a /32, and its
whole /24 under `ban_prefixes`.

## Cause

The fix of [755](755-short-frames-claim-jumbo.md) took those bytes out of the samples, and the totals kept them. The difference passed for counts that
were published with no packets.

## Fix

An ingress says when its samples of a prefix have claimed bytes. Of that prefix's totals, only the packets then prove anything.

## Test

`BytesThatAreOnlyClaimedDoNotPassForCountsWithNoPackets` and `BesideClaimedBytesCountsProveOnlyTheirPackets` in `tests/unit/service/inquiry_test.cpp`.
The finder's script passes.

## Cost

While such packets come to a prefix, counts that are published for it are banned by `pps` and not by `mbps`.
