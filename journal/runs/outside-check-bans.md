# An outside check of leases, grants and the ExaBGP for bans

A model that wrote none of them ran them together before release 0.10.0, on a busy machine, with ExaBGP 4.2 and GoBGP. Each case ran once.

| what was tried | result |
| --- | --- |
| 1,364 forms of routes, written to the bridge: every protocol, all TCP flags, ports, fragments, odd next hops and named communities | The router got and lost each, and the bridge took none for a stranger's. |
| Eight kills of the bridge, while about half of 1,000 routes or rules were replaced | The router's prefixes were right within 7 s, with no refusal. |
| 917 bans and unbans through five changes of `actors`, some to a disjoint set | Every unban got 200, and one ban got a 504 before its retry. No route was left. |
| 525 bans and unbans beside twelve busy loops on four cores | All got 200. |
| An upgrade from 0.9.2 with blackholes, a rule, diversions, bans by hand and an exemption | The routes were the same, and the ends within 40 ms. The floods' bans ran out. |
| One flood through changes of `allow`, `ban_unit` and `flowspec`, an exemption, and a restart of all actors | No route covered the allowed or exempt address, old routes ran out, and the restart left no gap. The ban ended 2.4 s after the flood, with a linger of 2 s. |
| An actor with no grant, whose flood changes its kind, in simulated time | [Bug 9551](../bugs/9551-cut-off-actor-widens-ban.md) |
| The flood's router falls silent | The ban waits, but for [bug 9552](../bugs/9552-ban-lapses-before-silence-shows.md). |
| Another router of the same ingress is silent | The ban waits too, though its own router shows that the flood has ended. So one dead router adds ten minutes to every ban of its ingress. `status` names it, and the manual now says so. |
| An actor is removed while it is cut off | [Bug 9553](../bugs/9553-removed-actor-keeps-ban.md) |

Not tried: flow records, FRR, a rolling upgrade, the cap of ten minutes in real time, scripts, and several shards.
