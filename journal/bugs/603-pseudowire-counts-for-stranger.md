# 603. A pseudowire's frames counted for a stranger

Status: fixed

## Found by

The outside check of inputs, run by a model.

## How it showed

Ethernet over MPLS to a MAC address that begins with 0x45 was read as IPv4.

## Cause

Only the first nibble after the labels was looked at. 0.5.0 tried Ethernet first unless the length matched, which mended the script. A frame with ARP inside, or a matching length, still counted for a stranger, and a padded IP packet could pass for a pseudowire.

## Fix

A reading must be sound: a right checksum for IPv4, and for IPv6 a routed destination. A frame with no sound reading is malformed, which is reported. [1092](1092-cut-ipv6-under-labels.md) and [1095](1095-labelled-flood-hides-itself.md) settled which goes first.

## Test

`Packet.APseudowireWhoseAddressBeginsLikeAnIpHeaderCountsForNoStranger`. The script that first showed it passes.

## Cost

A checksum for each labelled packet.

## Tried

A pseudowire's customer who forges both MAC addresses into a valid IPv4 header, around a load that is not IP, sends the very bytes of a labelled IP packet. No reader can tell those apart.
