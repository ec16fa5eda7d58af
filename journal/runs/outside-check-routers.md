# An outside check of declared routers

A model that had not written them tried these on real processes, once each.

| what | result |
| --- | --- |
| `up`, softflowd on loopback, `exporters draft` and `apply`, by the manual | The router was named, drafted and owned. The example lacked the cluster file, and `replicas` for one host. Records then waited for softflowd's next template, which `status` said; the run ended 6 s later, before a flag. |
| A cluster of 0.9.2 with an sFlow and an IPFIX router, upgraded by a draft | Totals were exact before and after. The undeclared router was named at once, and the draft kept the sFlow router's owner. |
| Seven shapes of ports, bundles and VLANs, each under `"arrivals"`, `"both"` and `"twice"` | `"twice"` was always exact. `"both"` was exact or named. `"arrivals"`, which was false for all, doubled four shapes unnamed, whose samples show no departure. |
| Flows that are measured both ways, under `"both"` and `"twice"` | Exact |
| Another router, a new timeout, a new name and a move, applied while no template is repeated | Exact |
| 29 spellings of a cluster file, and 29 of its `[[exporter]]` tables alone | Each was accepted, or refused with its cause. |
| A template that changes while the replica is down | [9601](../bugs/9601-stored-templates-misread-a-restarted-router.md), which reopens [4008](../bugs/4008-restarted-replica-lacks-its-routers-templates.md) |
| A draft of routers in series under sparse sampling | [9602](../bugs/9602-draft-doubles-routers-in-series.md) |
| A replica that missed a move, and starts cut off | [4408](../bugs/4408-old-folder-two-owners.md) still shows. |
| A clean stop with a standby, while records wait for a template | [4441](../bugs/4441-stop-loses-waiting-records.md) still shows. |

It did not try RFC 5103 biflows under `"both"` or `"twice"`, several shards, lossy paths during a move, or a hardware router.
