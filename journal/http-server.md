# The HTTP server: libmicrohttpd, with a thread for each connection

## The problem

Two kinds of call pull in opposite directions. A read may name hundreds of prefixes in its URI and must be answered
within a 20 ms freshness bound. A publish blocks until two witnesses have it on disk, which in an outage means the full
2 s, for every client at once. That is exactly when an operator needs `status` and stale reads to work.

## What was tried

The plan was cpp-httplib for both server and client. Debian ships 0.11.4 as a compiled library, so its limits are fixed
whatever macros the caller defines. A five-line server on it, on 32 cores, gave:

| test | result |
| --- | --- |
| 120 escaped IPv6 /128 prefixes, a URI of 8,042 bytes | 200 |
| 130 of them, 8,712 bytes | 414 |
| 200 of them, 13,402 bytes | 414 |
| Keep-alive clients that each make one call and stay connected | The 32nd waited 4.99 s |

The second fault comes from its pool: a connection holds a worker until its 5 s keep-alive ends. A larger pool would cure
that, but not the URI, and its header also sets the listen backlog to 5. I had guessed that a `#define` before the
include would lift the limit, as it does in the header-only form.

Not built: libevent's server and Boost.Beast. One event loop would hold more idle connections, but the library hands back
a `std::future`, which a loop can only poll, and one large read would delay every other call.

## The choice

libmicrohttpd with a thread for each connection. A handler is a plain blocking function, and a slow one delays nobody
else. The price is a cap of 1,024 connections. Waiting publishes may take half of them; past that a publish gets 503
before it touches the replica, so it is safe to retry. httplib stayed as the client until [TLS came](access.md#one-library).

Two details:

- A refused request's body is still read, up to 64 MiB. If the server answers early and closes, a client that is still
  sending can get a reset and never see the 401 or 413.
- The library computes an age at the instant of the read, but a 1,000-prefix answer takes a while to write, and the process
  can be paused in between. So the clock is read before the totals, the long part is written, and only then are `age_ms`
  and `fresh` settled and put in front.

## What the timing showed

I expected start-up with 2 million prefixes to be the worst figure, so the library's replica starts first and catches up
while the list loads, and the list is kept packed. A restart then took 56 ms with empty totals and 242 ms with 2 million
non-zero ones: what remains is the snapshot. The slowest call is a publish of 10,000 counts at 20 ms, two ticks, and the
slowest read takes 1.5 ms. Neither seemed worth a hand-written JSON reader or writer, so nothing was tuned after measuring.

## Connections with no token

1,100 connections that each sent a byte now and then took all 1,024 places, and `/healthz`, `/metrics` and publishing
became unreachable. A shorter timeout for headers would not help, since a client can reconnect, or finish a call to
`/healthz` and stay. A limit for each address would not either: behind a proxy, and on loopback, all clients have one.

So a connection is anonymous until it shows the token, and a new one ends the oldest anonymous one of the address that has
the most. An honest client is then lost only if over a hundred connections arrive from its own address between its
connecting and its first request. The test holds 1,100 connections in three states: silent, inside a header, and idle after a call.

Those calls also took the merge lock, through the node's status. They are now answered from a report that one thread takes
every 100 ms, as the log already did. A report that is 2 s old means that the node's thread is stuck, and gives 503.
