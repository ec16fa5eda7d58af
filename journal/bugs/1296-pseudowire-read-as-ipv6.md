# 1296. A pseudowire's frames to some MAC addresses were read as IPv6

Status: fixed

## Found by

The outside check of clients and connectors, run by a model.

## How it showed

With no control word, traffic to 64:87:88:12:00:40 counted as unmatched, and detection stayed `full`.

## Cause

Any IPv6 length that was shorter than the frame was taken to fit it, and so beat a sound inner packet.

## Fix

The length must fill the frame, but for 24 bytes of padding, checksum and a tap's timestamp.

## Test

`Packet.AnIpv6LengthDecidesAgainstAPseudowireOnlyIfItFillsTheFrame`. The script that first showed it passes.

## Cost

None was measured or is expected.

## Tried

A frame whose length is within those 24 bytes of what its address states is still read as IPv6, if the destination also reads as a routed one. The
sender of a labelled IPv6 packet can write the very same bytes, and must not be able to hide by that ([1095](1095-labelled-flood-hides-itself.md)).
