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
