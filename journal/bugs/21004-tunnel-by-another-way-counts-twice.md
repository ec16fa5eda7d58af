# 21004. A tunnel and its port still count twice if the tunnel ends at a loopback address

Status: fixed

## Found by

A model as tester of the fix of [16417](16417-tunnel-and-its-port.md), on bbbc48cc. Its kind is "wrong", and it needs plain use. It breaks P1 and the refusal in docs/traffic.md. Release 0.13.0 has it too.

## How it showed

One input read a port with `inside = "vxlan"`, and another the host's VXLAN interface. The tunnel ended at an address of `lo`, and the port had no address.
Both inputs were accepted, 6,312 packets counted as 12,624, and 0.7 times the limit raised an alert. Nothing was reported.
The same happened when the tunnel named another port as its `dev`. With only the port as an input, the total was exact.

## Cause

It was read in the code. `tunnels_over` asks `way_to` for the ports by which a tunnel's packets may come. That gives only its `dev`, or else the ports that have addresses.
But Linux takes a packet for any of the host's addresses at any port, and a VXLAN interface's `dev` does not limit what it receives.

## Fix

Where a mirror names its ends, it overlaps the host's tunnels of its kind exactly if `mirror_to` has one of the host's addresses. The way to the tunnel decides only for a mirror that names no ends.

## Test

`StackedInputs.ATunnelOverlapsItsPortOnlyIfThatInputLooksInsideSuchTunnels` gained the case with the fix. The finder's script failed before it, and passes.
