# An outside check of the clients and connectors, for 0.14.0

A model ran this as tester, on commit 03ff59f0, which is release 0.13.0. It used the unchanged release build, as separate processes on loopback, on four cores of a busy machine. So no time in milliseconds was judged.
The routers' sFlow and IPFIX came from `tests/open/cases/connectors/routed_site.py`. The scripts of the bugs are beside it. The other runs were made once each, with scripts that were not kept, and their records were judged by reading them.

## What it found

Each bug showed in at least two runs, and its script passed once with `--control`.

| bug | what the user sees |
| --- | --- |
| [20706](../bugs/20706-busy-table-hides-floods.md) | With flow records of 100,000 busy prefixes, floods are missed and no alert ends, while detection is often called full. |
| [20704](../bugs/20704-lowered-limit-bans-past-traffic.md) | A lowered limit bans hosts for traffic that had ended under the old one. |
| [20705](../bugs/20705-restart-bans-allowed-traffic.md) | After the actors restart, a late flow record bans a host for traffic that was allowed. |
| [20702](../bugs/20702-carpet-starves-unban-scripts.md) | While a carpet moves, the script lifts no ban. |
| [20701](../bugs/20701-other-ingresses-hold-every-ban.md) | While 17 ingresses are down, no ban ends anywhere. |
| [20708](../bugs/20708-sixth-ingress-holds-no-ban.md) | A ban ends during its flood when its sixth ingress dies. |
| [20709](../bugs/20709-short-cut-ends-live-alert.md) | Under flow records, a cut of 0.2 s ends a live alert. |
| [20707](../bugs/20707-unload-after-hung-disk-crashes.md) | A program that unloads the library after closing on a hung disk dies. |
| [20703](../bugs/20703-unbanned-host-has-no-reason.md) | `status` does not say why a host's flood gets no ban. |

## What held

- **Kinds and hosts.** Forty floods came by sFlow and by flow records, sampled or not, under limits for prefixes, hosts, kinds and IPv6 /64s. All were flagged, and 37 were banned and released. The other three were under `fragment = false`, for which such records prove no ban. None of forty streams at 0.9 times their limit was flagged.
- **Regions.** There were three, 100 ms apart, with only UDP delayed. With no fault, 24 floods of 1.3 to 2.5 times the limit came in flow records through all three, and each had one alert and one ban. Twenty floods of two or three times the limit kept their bans through a restart of one aggregator and then of all.
- **Leases.** Twenty-four floods in flow records met a fault of 26 s, with a linger of 10 s. The faults were a restart with no templates, a router's reboot with its clock an hour ahead, a paused replica, a delay of 1.5 s, 60% loss, and a move to a router that then fell silent. No ban ended early, and none of 28 streams at 0.85 times the limit was banned.
- **Routers' clocks.** Eight routers ran 0.5% or 2% fast or slow. Each one's flood was banned, and no harmless stream was.
- **Unbans.** A flow record that came over 30 s after an unban, of traffic from before the exemption's end, banned none of eight hosts again.
- **Scripts.** Forty floods ran through 20 random kills, stops, pauses and empty folders of actors, aggregators and a client's replica. Each host's script ran, none was unbanned during its flood, and each ended with an unban.
- **BGP.** ExaBGP 4.2.21 spoke eBGP to FRR 8.4.4 and GoBGP 3.10, once over IPv6 and once over IPv4, with a four-byte AS at one end. Fourteen bans gave blackholes, diversions and Flowspec rules in both families. The routers were right after two changes of next hops and communities, changes between a diversion and a blackhole, a restart of GoBGP, and the end of all bans. The routers had no kernel tables, so no packet was forwarded.
- **Tokens.** 355 calls with a `read`, a `publish` and an unknown token went to five nodes of a detector. None did more than its role allows.
- **Python.** During the twenty faults, a client had 2,324 saved, 74 refused and one unknown publish, and the total was 2,325. Its `follow` never failed or went backwards.
- **C.** `tallycast_close` returned after 2 s on a hung disk.

## Leads

- In the run with the aggregators' restarts, alerts of floods at 1.3 and 2 times the limit ended and began again, and some at 1.3 times were never flagged. The senders may have stalled, and their totals were not checked. A lighter run with no fault did not show it.
- A sampled flood of 1.3 times a host's limit lost its ban for 16 s in that run, with a linger of 20 s. The least linger does not allow for the time that samples need for a proof.
- 20706 should also come from hosts' limits with fewer hosts, since each takes evidence twice. At a twelfth of the limit, 100,000 hosts already gave `host_limits`, though all floods were flagged.
- A lease runs by the meters' lists of prefixes alone. If only the lists of hosts and kinds are blind, as under a scan or with samples that lack their ports, a host's ban should end during its flood.
- A refused publish to any variable of a detector marks its replica's traffic as omitted, so it should hold that ingress's bans.
- 20704 should also follow a new limit, or a prefix that is added under a lower one.
- Not tried: NetFlow 5 and 9, real exporters, hosts' clocks that drift, a cut between regions during a lease, and routers' policies for next hops under eBGP.
