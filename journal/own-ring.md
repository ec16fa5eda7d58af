# Reading the kernel's ring without libpcap

## The problem

Three losses on release 0.9.2 had one cause: the kernel knew something of a frame, and libpcap 1.10.3 gave no way to ask.

| what happened | measured |
| --- | --- |
| Offload merged segments at a port below a tunnel, or before `tc mirred`. | 514 of 24,300 packets were counted, with no report. |
| Departures went through the ring. | 16,131 of 30,000 arrivals outlasted a pause. |
| 80 bytes of IPv6 options pushed the ports out of the 128 bytes that are kept. | 60,326 packets at ten times a limit raised no alert. |

## Options

Only the chosen ones were built.

| for | option | verdict |
| --- | --- | --- |
| Merging | Follow a frame's way, and turn offload off at each port. | This was the plan. But the way cannot be followed into another network namespace, and a tunnel's port is often the host's uplink, whose other traffic would pay. |
| Merging | Read the number of segments in an eBPF filter. | It needs a further capability. |
| Merging | `PACKET_VNET_HDR`, which gives the size of segments with each frame. | Chosen. The totals are then exact, in bytes too. It must be set before the ring is made, which libpcap does not allow. |
| Long headers | Count a cut packet under every limit that it might fit. | It would flag harmless traffic, such as SRv6. |
| Long headers | Longer slots. | Headers can fill a jumbo frame, and the ring would hold a fortieth as many frames. |
| Long headers | `TPACKET_V3`, whose slots vary. | It holds frames back until a block is full or a timer ends. |
| Long headers | `PACKET_COPY_THRESH`, with a filter that asks for a whole copy of only those frames. | Chosen. There is still one ring, in one order. |

## What was built

`FrameRing` replaces libpcap for interfaces. Its slots are as many as before. Files are still read by libpcap.

A classic filter cannot walk through labels and tunnels. But the operator chooses those, and the attacker only what is inside. So the filter begins with plain IPv6, and gains each offset at which the parser has met a cut header, up to 16.

## What remains

- Offload is still turned off in the input's own stack, since a card may merge segments of unequal size. No such card was tried.
- Packets that were merged inside a tunnel which the input does not open cannot be split, and are reported.
- By its source, a kernel before 6.2 cannot describe merged UDP packets, and counts such a frame as dropped. That is reported too, and was not tried.
