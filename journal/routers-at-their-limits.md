# Routers at their limits

## The problem

Tests of 0.13.0 at its stated limits lost or doubled routers' traffic in seven ways, from [16401](bugs/16401-copies-count-twice-under-load.md) to [16413](bugs/16413-dead-probe-unreported.md). They had two causes. A stream was named only by its sub-agent or domain, and three bounds were shared by all routers: the memory of copies, the counts that wait for a grant, and the table of owners.
All timings here are from a busy machine, and are only hints.

## What a stream is

| option | result |
| --- | --- |
| The sub-agent or domain, as before | Several probes share one end. |
| That, with the address and port, compared between replicas | Not built. Many routers use another port or address for each collector, and NetFlow 9 may take a new port for each datagram. Both moved exactly before, and would have lost 2 s. |
| Each replica follows runs of numbers, by socket first, and the two match them by content | Chosen. |

The new owner knows a stream by having had its last datagram. A stream that has not brought one must follow every end that may be its own, which is its socket's, or else any of its sub-agent. So it does no harm if the new owner takes one stream for two. If the old owner does, the later end holds, and an end that has not come yet blocks the lower numbers that keep the same time.

The seeded routers, now with probes, showed these guesses to be wrong:

- An end that has not come blocks all lower numbers. A router's earlier life then cost its next one up to 30 s. Only an end that is about as recent as the stream's own may block.
- The nearest number names the stream. A restarted router's numbers reach its old end, and then jumped to that stream. Among those that a datagram continues, the latest wins.
- The first number of a stream shows whether it has turned. Probes in step pass for one that changes its port, so it is the first of a socket.
- Ends that never came are passed to a further owner, until a datagram has passed each. For a router that gives each collector another port or domain, a replica then got its own old end back, and counted twice. They are now passed on only if nothing has counted since.
- A stream that has brought an end may count all that follows. Probes that restart in step get mixed up, so the end may be of an earlier life. Nothing counts now that came well before another end of its sub-agent, and a clock that steps back begins another stream.

The last two showed in only 3 of 1,500 seeds. One of 600 doubled a rate, which is [20301](bugs/20301-rate-doubles-at-an-unread-move.md). After those fixes, 6,000 seeds of each of the four tests counted nothing twice, and [two failed in other ways](bugs/20302-two-rare-seeds-of-the-owners.md).

## Counts that wait

To give each router its own fate takes a sum for each router and prefix, which was 2,388 MiB in 90 s. Writing them to disk would be exact, but bounded by nothing. So a router keeps its share of 262,144 sums, and the rest go to a pool of the routers that are in the same state and have the same standby. The same run then took 177 and 182 MiB.

The price is that a pool counts only if all its routers do. If a replica is cut off for long, and only some of its routers are taken from it meanwhile, the pool is left out and reported. An outage of the witnesses alone moves no router, and loses nothing.

## The table of owners

It is binary, with one entry for each router. The longest addresses of 4,096 routers take about 1.4 MiB by calculation. The streams that the limits allow would take over 100 MiB, so no format is enough. Forgetting quiet streams is not either, since an heir may have kept their datagrams through an outage. So routers move in turns of 40,000 streams, and a holder that has its cut frees the room. An heir forces nothing while the holder is passing other routers on.

Every replica used to rebuild the table by address while its inputs waited. It now copies, enters and indexes it beforehand, and the inputs wait only for one look at each router. That time was not measured. A removed router leaves the table when its holder is retired, too.

## Copies

Each router remembers its samples for 10 s, or for 2 s until it shows a second way to send. With 200 routers and 300,000 samples a second, in one run each, the replica took 116 MiB against 84, and its packet thread 1.58 µs a sample against 1.33. A build without this change took 1.43.

Past a million samples in 10 s, a router's memory is shorter. Counting only one of its addresses then would lose half of a flood through two line cards, so all count, prove no ban, and are reported.

## A port that only another replica gets

Reporting every router that a second replica hears would weaken each cluster with two collectors, and would miss a standby that gets another port. So the ports are compared. The holder lists its own in a cell, only once another replica has asked, and then only at a change. A router that gives each collector another domain for the same port is reported too, since it looks the same as two probes.
