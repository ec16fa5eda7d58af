# 16407. XDP counts a guest's merged packet as one

Status: fixed

## Found by

A model that tested the inputs of 0.13.0 as a user.

## How it showed

A guest sent 60 small packets in each call, with segmentation offload. Its tap was captured with `capture = "xdp"`, and a sixtieth of the packets was counted, with no report.

## Cause

The tap's driver runs XDP on merged packets, and XDP has no field that shows it. Only a packet far over the MTU raised suspicion.

## Fix

A tap is never captured in XDP. The replica uses tc's hook there, where the kernel gives the number of segments, and `status` says why.

## Test

`OnVeth.AGuestsMergedPacketsCountSinglyEvenIfXdpIsAskedFor` counted 1 packet of 50 before the fix.
