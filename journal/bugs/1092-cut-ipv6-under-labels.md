# 1092. Labelled IPv6 in cut frames was not counted

Status: fixed

## Found by

The outside check of the fixes to inputs, run by a model.

## How it showed

None of a flood was counted, and the input was `blind`.

## Cause

The first fix of [603](603-pseudowire-counts-for-stranger.md) wanted IPv6's length to fit the frame.

## Fix

A length that does not fit only lets a sound pseudowire go first. Addresses of NAT64 count as routed too.

## Test

`Packet.LabelledIpv6CountsInAFrameThatWasCut`. The script that first showed it passes.

## Cost

None was measured or is expected.
