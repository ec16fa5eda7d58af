# Naming the victim

## The problem

A SYN flood and an amplification both came out as the same /24, and the whole /24 was blackholed for one host. The packets pass
ingresses other than the replica that is asked, and a flood may be over 30 ms after it began, before anyone knew to watch it.

## Getting the evidence

These were reasoned about, and only the last was built.

| option | why not |
| --- | --- |
| Count by address and kind once a prefix has an alert | Too late for a short flood: one of the public captures lasts 25 ms. |
| Send samples through a replicated variable | A new variable changes the layout's digest, and the samples would be on the merge path of all. |
| Each replica asks each ingress | 160,000 calls for one alert. |
| **Ingresses always keep a sample. The actors fetch it, and other replicas ask an actor when they are asked.** | Three calls at each ingress, and nothing at a replica that nobody asks. |

An ingress sends packets and not counts. Counts by kind would have to be cut short before it is known which ports are common, and
the same packets make the download. From the flag to the victim took a median of 27 ms with 8 replicas and 35 ms with 80. Twenty of
those are a deliberate wait for two more ticks. With 1,000 floods at once it took 152 ms, and the slowest 281.

The packet path takes one packet in n, and copies 79 bytes of it. In six alternating runs on a full routing table, the median for IPv4 went from
19.1 million packets a second to 21.0, and for IPv6 from 16.1 to 15.5, both within the noise. Three more runs of the new code alone gave 9.3 to 12.6 for
IPv4 and 11.4 to 11.6 for IPv6. A profile puts most of the time in the lookup's cache misses.

## Not blaming a neighbour

Each simple rule blackholes someone innocent:

- *The largest address of the last second* is a busy neighbour when the flood lasts 30 ms. So the samples are first cut to the stretch of
  time that most exceeds 0.8 of the limit.
- *The largest address now* is a neighbour as soon as the blackhole works, while the alert is still in its hold time. So a second victim needs a
  flood of 100 ms that is four standard deviations over the limit.
- *The whole prefix, if no samples come* turns a firewall rule into an outage. So the prefix is used only when the ingresses prove that they saw no
  such packets. Otherwise nothing is done, and `status` says why.
- *Any address under a tracked default route* is a stranger's.

## Records

A record used to name a key. It now holds the prefix itself, and a Flowspec filter, so it can be withdrawn after a restart with no
samples and after its key has been reused. IPv6 takes a second key of the same variable, which left the layout as it was. An operator's
order is one more record. An unban lasts only for the alerts that had started when it was first seen: at first it lasted until the prefix had
been calm for 2 s, which would have let the next attack through unhindered if it came sooner.

## A route that ExaBGP no longer has

| option | verdict |
| --- | --- |
| Announce everything every few seconds | Simple, but the pipe and its readers would see each route without end. |
| Watch the pipe's reader come and go | Misses a restart that is quick, or that happens while the actors are down. |
| A state file from the bridge | Needs a writable folder, and does nothing for a configuration that still uses `cat`. |
| **Mark the pipe itself** | The kernel resets a pipe's capacity at its last close, so an unusual capacity says that the reader is the same. |

`tallycast exabgp` holds the pipe open only while a session is established, so that "no session" and "no reader" are one case for the
actors. It asks ExaBGP four times a second, since events would need more configuration and are missed by a bridge that starts late. After a
kill of ExaBGP 4.2, GoBGP took 6.8 s to accept the new session, and the routes were back 0.13 s after that.
