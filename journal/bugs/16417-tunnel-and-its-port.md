# 16417. A tunnel's interface and its port count everything twice

Status: fixed

## Found by

A model that tested the inputs of 0.13.0 as a user.

## How it showed

One input read a port with `inside = "vxlan"`, and another the host's VXLAN interface on that port. Both were accepted, and 0.7 times the limit raised an alert.

## Cause

`overlap_among` followed bridges, bonds and VLANs, and no tunnels.

## Fix

An input that looks inside a kind of tunnel overlaps each of the host's tunnels of that kind whose packets may come by its port, and all that lies above those. A port that is read without `inside` counts only the outer packets, so that pair stays allowed. [21004](21004-tunnel-by-another-way-counts-twice.md) corrected which tunnels those are.

## Test

`StackedInputs.ATunnelOverlapsItsPortOnlyIfThatInputLooksInsideSuchTunnels` failed before the fix.
