# TLS, tokens and authors

There was no TLS. One token, in clear on every host, could also ban, and nothing said who gave an order.

| question | chosen | set aside, on paper |
| --- | --- | --- |
| Where do certificates come from? | The authority's key is derived from the cluster key, and each node signs its own at its start. | Files from `init`. A new host or a new address would need one more step, and they would expire. They would guard nothing more, since any host can already forge any datagram. |
| What may the authority sign? | IP addresses, and no host name | Anything. An operator's browser would then believe any of 400 hosts about any site. |
| How long are they valid? | For ever | A year. No other call between nodes depends on a wall clock. |
| Do nodes still sign their calls? | Yes | Client certificates. Loopback has no TLS, and the signature also names the node that is meant. |
| Where are tokens kept? | As hashes in the cluster file, which `apply` carries to every node | In the rules, which switches and witnesses do not read |
| What does `/metrics` show with no token? | One series for all floods, with no prefix | No series. A Prometheus that nobody had given a token would stop paging, in silence. |
| Where is an order's author? | In the room that orders had for later fields, within 768 KiB for all | With the last 10,000 requests, which a standing ban can outlive |

Each call used to open a connection, and an actor asks every ingress ten times a second. So a TLS connection is kept for 3 s after an answer. The price is that a call to a host which has just been cut off has an unknown outcome, where a failed connection was a refusal.

The token no longer needs a cipher of its own on its way to a host that joins.

A first trial of an upgraded cluster found that `apply` sent the operator's token to learn which replicas run. So it could not apply the very token that it had just been given. It now signs every call.

## One library

libmicrohttpd stays, [for its limits](http-server.md). Of cpp-httplib, the client had already replaced the socket, the deadlines and the limits on size, through a subclass of an internal class. What was left was writing a request and parsing a head, which now takes 60 lines.
Debian's libmicrohttpd does TLS with GnuTLS, and the client uses OpenSSL, which the program has anyway. A connection that stalls before, within or after its handshake costs its thread no processor time.

## What it costs

`tests/cluster/measure_tls.py` ran each kind three times, in turns, on one host. These are the lowest and highest medians of 300 calls, from Python.

| | plain | TLS |
| --- | --- | --- |
| A read on an open connection | 0.14 to 0.16 ms | 0.11 to 0.18 ms |
| A read on a new connection | 0.35 to 0.42 ms | 3.2 to 3.3 ms |
| A replica asks all six nodes | 1.9 to 2.6 ms | 1.9 to 2.2 ms |

So an actor's first look at an attack pays about 3 ms for each ingress that it asks, shared between the two hosts, and one more round trip. That was not measured with 400 hosts.
