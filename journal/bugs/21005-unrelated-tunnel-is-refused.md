# 21005. A replica refuses to start beside a tunnel that has none of its mirror's packets

Status: fixed

## Found by

A model as tester of the fix of [16417](16417-tunnel-and-its-port.md), on bbbc48cc. Its kind is "promise", and it needs plain use. It is new: release 0.13.0 runs with the same files, and counts each packet once.

## How it showed

A mirror's port had only a link-local IPv6 address, as Linux gives any port, and was read with `inside = "vxlan"`. Its `mirror_to` was no address of the host.
A second input was a VXLAN interface with other ends, another UDP port, and no `dev`.
The replica ended with "vx0 receives the packets of port0", which was not so. After an upgrade, such an ingress counts nothing until its operator changes the host.

## Cause

It was read in the code. For a tunnel with no `dev`, `way_to` calls every port possible that has any address. `tunnels_over` looks at neither the mirror's ends nor the tunnel's.

## Fix

It is that of [21004](21004-tunnel-by-another-way-counts-twice.md). A mirror that ends at one of the host's addresses is still refused beside any input on a tunnel of its kind, even one with other ends.

## Test

`StackedInputs.ATunnelOverlapsItsPortOnlyIfThatInputLooksInsideSuchTunnels` gained the case with the fix. The finder's script failed before it, and passes.
