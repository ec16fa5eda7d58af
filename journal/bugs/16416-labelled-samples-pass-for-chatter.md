# 16416. Sampled MPLS packets in elements 316 and 317 pass for chatter

Status: fixed

## Found by

A model that tested the inputs of 0.13.0 as a user.

## How it showed

A router sent labelled packets as RFC 5477 defines them. A flood among them was in no total, and nothing was reported.

## Cause

The decoder knew neither element, and took a record with no section, address or count for one that is not about IP.

## Fix

Element 317 is read as an IP packet. A record whose only section is 314 or 316, or whose 317 is not IP, counts as unreadable, and so is reported.

## Test

`FlowLimits.ASampledPacketBehindLabelsCounts` and `ASampledSectionWithNoAddressIsUnreadable` failed before the fix.
