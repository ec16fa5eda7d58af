# 8103. Frames that are dropped below a VXLAN interface are not reported

Status: fixed

## Found by

Use of release 0.9.2 with ordinary hosts and paths, by a model.

## How it showed

The port dropped 20,434 full-sized frames, and `traffic_dropped` was 0.

## Cause

One stack said both which interfaces see the same packets and which ones a packet has passed. A tunnel's port is only among the second.

## Fix

`way_to` follows tunnels too, for drops and outages, and the report names the port. Below a tunnel that names no port, the drops of every port with an address count. Only VXLAN was tried, since the kernel had no other tunnel.

## Test

`test_frames_that_are_too_large_for_the_port_below_a_tunnel_are_reported` in `tests/cluster/test_paths.py`.

## Cost

A port's drops are reported even if they were not the tunnel's.
