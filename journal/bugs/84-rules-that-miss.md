# 84. Flowspec rules miss the attack

Status: fixed

## Found by

A check of release 0.4.0, run by a model.

## How it showed

IPv6 floods of atomic fragments, or behind AH, got rules that could not match and no blackhole. With web traffic and NTP over the limit only together, the web traffic was dropped.

## Cause

Rules were made without asking whether a router could match them, or whether that kind of traffic was itself over the limit.

## Fix

An atomic fragment is a whole packet. A flood that no rule could match, or whose kinds pass the limit only together, is blackholed. See [true-to-the-routers](../true-to-the-routers.md).

## Test

- `Packet.AnAtomicFragmentIsAWholePacket` in `tests/unit/ingest/packet_test.cpp`
- `Inquiry.KindsThatPassTheLimitOnlyTogetherAreNotToldApart` in `tests/unit/service/inquiry_test.cpp`

The finder's script was run on 0.5.0 before its later fixes, on a loaded machine. It passed.

## Cost

Such a victim loses all its traffic while it is banned.
