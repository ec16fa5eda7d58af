# 6026. On an interface, IPv6 options hide a flood from a limit on its kind, and detection is full

Status: fixed

## Found by

The outside check of clients and connectors, run by a model.

## How it showed

- **Kind:** wrong.
- **Promise:** A packet counts for each limit that it fits. A flood is flagged, or `status` says what stands in the way.
- **Steps:** Limit UDP from port 123 to 1,000 pps for each host. Mirror whole IPv6 frames at ten times that, each with 80 bytes of destination options.
- **Expected and got:** Expected an alert or a report. Got no alert for 60,000 packets in 6 s, and detection was `full`. It showed in 2 of 2 runs, and passed with the trigger left out.

## Cause

`Capture::of_interface` (packets/capture.cpp) keeps only 128 bytes of each frame, so the ports are cut off. `TrafficMatch::fits` takes an unknown field for one that does not fit, as in 4613. But here the replica was given the whole frame. This was read in the code.

## Fix

The kernel's filter asks for a whole copy of each frame whose IP headers may be long. [The ring](../own-ring.md) has the options. The first such frames behind tags, labels or a tunnel are still cut and reported, until the replica has seen where their header lies. That takes one turn of its reading.

An sFlow exporter cuts its samples itself. Those packets are reported as `host_limits`, as before.

## Test

`test_long_ipv6_headers_hide_no_flood_from_a_limit_on_its_kind` in `tests/cluster/test_paths.py` demands the alert, exact totals, and no alert for another port.

## Cost

One more system call for each such frame.
