# 1095. A labelled flood could choose not to be counted

Status: fixed

## Found by

The outside check of the fixes to inputs, run by a model.

## How it showed

Packets that also read as a pseudowire were called malformed.

## Cause

The first fix of [603](603-pseudowire-counts-for-stranger.md) counted neither of two sound readings, and the sender writes all the bytes of the second.

## Fix

A right checksum decides for IP.

## Test

`Packet.ALabelledPacketThatAlsoReadsAsAPseudowireCountsForItsDestination`. The script that first showed it passes.

## Cost

About one in 65,536 frames of a pseudowire whose MAC address begins with 0x45 has a right checksum by chance, and counts for a stranger.
