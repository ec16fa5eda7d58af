# An outside check of policing and of capture in the kernel

A model that wrote none of the code listed what the manual promises, and sent real packets through veth pairs in a network namespace, mostly into two replicas. Each packet carried its stream and its millisecond, and was counted behind the program.
The scripts are in [a patch](outside-check-policing.patch), which makes a folder `outside`. Compile `play.c` there as `play`, and run each script as root.

The three cores were busy, so this judges counts and not times. Limits were mostly 5,000 to 30,000 pps and floods at most 250,000, so many windows had under 400 packets. The sender never made up for a pause.

## Promises

| promise | what was sent | what happened |
| --- | --- | --- |
| Traffic under its limit loses nothing. | 0.9 times the limit, steady or moving every 35 ms. Bursts of 3.5 times for 4 ms. Pauses of a replica or the switches meanwhile. | None was lost. |
| A flood is held to its limit. | Hosts, an IPv6 /64, prefixes, sums, kinds and `mbps`. Also with aggregators, one of them killed, and two shards. | Steady floods mostly got 0.9 to 1.15 times the limit, and more while the machine stalled. **A second kind passed whole (12901).** |
| The same holds in pulses. | 20 ms in every 60. | **94% passed.** After a fix, 0.96 times the limit did. Rarer pulses and TCP with a very short round trip still pass (12801). Twenty paced TCP flows got 0.8 times the limit. |
| Neighbours lose nothing. | Floods on one host, hopping every 100 ms, in pulses, and on 50 to 8,000 hosts. Tracked prefixes inside a flooded one. | None was lost up to 100 hosts. **From 400 a few were (12905).** |
| Spared addresses lose nothing. | Allowed ones, also inside a flooded /64 and a sum. Unbanned ones, also after a restart. `alert_only`, and another response. | None was lost, once the order had had a second. |
| Only what a limit counts is dropped. | 22 forms of frame: tags, labels, PPPoE, a pseudowire, GRE, options, extensions, fragments and TCP flags. Outgoing TCP. | As the manual says, except that at tc's hook a packet behind five tags is dropped too. **The cluster's own datagrams were dropped (12904).** |
| Dropping ends. | A flood that stops. Reloads that raise a limit, allow the victim or end the response. Prefixes that are added and retired. | It ended 23 ms after the flood, 57 ms with regions, and about when `apply` returned. |
| It fails open. | A paused and a killed replica, under XDP and tc. Paused switches. | All passed within half a second. Only a killed replica's XDP program stayed, as the manual says. |
| Each side of a cut holds its own. | Two regions with no delay, cut for 3 s. | Each passed one limit, and half of one after the cut. |
| A dry run drops nothing. | Alone, nested, and with `then`. | **It banned (12907), a nested one dropped (12908), and its counts joined the real ones (12902).** |
| Totals and drops are exact. | The 22 forms, under tc, XDP and the rings. A paused reader whose buffers overflowed. | Packets and bytes were exact, and so were the drops. After the overflow, the total and `traffic_dropped` added up to the 970,228 sent. |
| A full table is reported. | 8,000 flooded hosts. A /8 with 40,000 holes. | It was. **The /8 also kept a host's rule out (12906).** |
| It lives beside the operator's XDP program. | One loaded before, after, and in place of ours. | `status` named what was not counted. **It went on doing so after the program was gone (12903).** |
| The library does the same. | `tallycast_admit` in two C programs, with reloads and a paused core. | They admitted the limit together, refused no other key, and admitted all without the core. The total was exact. |

Each fix was checked with the script that found its bug. After the change that holds pulses, harmless bursts still lost nothing, and dropping outlasted the last pulse by up to 150 ms.

## Not checked

- Sharing XDP through libxdp's dispatcher. On this kernel libxdp attached every program alone.
- The 50 ms of P14, floods of 100 times the limit, real cards, several queues, and regions with real delay.
- The page, and the package's units and capabilities.
