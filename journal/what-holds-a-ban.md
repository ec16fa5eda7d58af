# What holds a ban

## The problem

A [lease](bans-as-leases.md) runs only while its flood's ingresses are heard. At first *heard* meant that an ingress had nothing to report. But a report is kept for people and scrapes:
one lost datagram made a ban with a linger of 2 s last 32.6 s (bug 9652), and one stray datagram held every ban of its ingress for 70 s (9604).

## Reports and blindness

| option | result |
| --- | --- |
| Signals no longer carry the inputs' losses. | Not built. Other replicas would stop reporting them, which P9 needs. |
| Inputs show a loss for only 2 s. | Not built. A scrape would miss it, and a router that loses 1% all the time would still hold every ban for ten minutes. |
| A loss never holds a ban. | Not built. A path that loses 19 datagrams in 20 hides a flood of ten times the limit. |
| Each trouble says whether it blinds. | Chosen. It costs one spare bit of a signal, and one more set of replicas in a list. |

| trouble | it blinds |
| --- | --- |
| An input is silent, down, unread or unreadable, or nothing from a border port counts. | While that lasts |
| Samples are late, undated, capped or without their template. | For 2 s after the last such |
| Datagrams, samples or frames are lost. | For 2 s after over a fifth of the last 2 to 4 s were |
| An undeclared router, merged or truncated packets, another rate than the declared one | Never. The ban was proved without that traffic, or under the same skew. |

The fifth is a choice, and was not tuned. Under a steady loss below it, a flood of under 1.25 times its limit may read as ended. P9 reports that loss.
The kernel drops datagrams but the listener counts their samples, so drops at a listener must be heavier to blind by themselves. Each router's skipped numbers show them in the right unit.

## The least linger

An ingress counts as heard until it notices that an input is silent. With a linger of 5 s and a `silent_after_ms` of 60 s, a blackhole went while its flood may have gone on (9552). Under flow records a lease outlasted a short linger without a word (6704).

| option | result |
| --- | --- |
| Each ingress says up to when each of its inputs has been heard, and leases run by that. | Not built. It is exact, but every list would carry a time for each ingress. |
| A lease quietly lasts as long as its inputs need. | Not built for a stated linger, which would then not be what it says. |
| One default for the cluster, by its slowest router. | Not built. One router with a timeout of 5 minutes would make every ban last 15. |
| A stated linger is refused if it is too short, and the default goes by the flood's ingresses. | Chosen. |

The least linger is a timeout, then the time to notice silence, then 1.5 s for that to reach the actors. The timeout is there because a router can go on sending other traffic until just before the flood's next record.
So the two intervals that a lease had under flow records were too few: with a timeout of 60 s, silence can show as late as 137 s after a record, and that of one line card after about 180 s. The default there is now 183.5 s, and stays 60 s for timeouts of up to 18 s.

Rules that an earlier release applied still open. They run with the longer linger, and `status` says so.

What remains is that the time before silence is noticed counts toward the linger. A router that returns has what is left to show its flood again, which at the least linger can be less than a timeout. The ban then ends, and the next proof starts it anew.
