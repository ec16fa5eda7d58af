# Keeping the routers true to `bans`

## The problem

The tests of 0.4.0 had one router, GoBGP, and an ExaBGP with nothing in it but our routes. With FRR 8.4 beside GoBGP behind one
ExaBGP 4.2.21 (`tests/cluster/test_routers.py`), 0.4.0 fails all seven tests.

| input | 0.4.0 | cause |
| --- | --- | --- |
| A SYN flood with Flowspec | FRR ends the session, with every blackhole on it. | One term for each of eight flags. |
| A static route for the banned prefix | It is gone after the unban. | ExaBGP holds one route for each prefix. |
| A reload with another router id | The route is gone, and `bans` lists it. | The neighbour gets an empty table. The bridge announced again only when it saw sessions change. |
| ExaBGP is stopped, a ban is lifted, ExaBGP starts | The lifted route is out again. | A new bridge announced the routes that it inherited. |
| A host falls silent, or one of two routers has no session | Nothing is said. | The guide set no hold time, and a receipt has no room for a name. |

The two tests of ExaBGP's restarts first passed on 0.4.0. GoBGP waits some seconds before it takes a new session, which
gave the old bridge time to notice. They fail as they should with FRR, and with SIGTERM sent to the bridge too, as systemd does. One later run failed
because the test signalled a reload before ExaBGP had started, so it now waits for the first route.

## Reading ExaBGP's table

[own-exabgp.md](own-exabgp.md) has replaced what this part says of the operator's routes.

The bridge now asks `show adj-rib out extensive` before any command, and every 2 s while it has routes. That one list tells which
routes are the operator's, and which of ours have gone.

| option | outcome |
| --- | --- |
| Replace the operator's route, and put it back | Not built. The route is away meanwhile, and a killed bridge loses it. |
| Mark our routes with ExaBGP's `name` | Tried. The list does not show it, and Flowspec rules refuse the word. It would have made the file in shared memory needless. |
| Mark them with a community | Not built. Routers' policies would see it. |
| Spell out `origin igp` | Chosen. It is the default, so the update is the same, but the list shows it only where it was given. |
| Announce everything at each renewal, with no list | Not built. It mends the reload, and overwrites the operator's route every 2 s. |

A Flowspec rule has no such mark. One that the operator had first is safe. One that is added during a ban, with exactly our match
and `discard`, goes with the unban. With `adj-rib-out false` the list is empty, and the bridge sees no route of the operator's.

The list costs time. These are the median and the slowest of nine bans by hand, from the call until `bans` says blackhole, on a
machine with a load of 80 to 100 on 32 cores:

| static routes | 0.4.0 | now | now, with `exabgp_api_chunk=1000` |
| --- | --- | --- | --- |
| 0 | 39, 78 ms | 38, 80 ms | 34, 50 ms |
| 1,000 | 10, 11 ms | 219, 221 ms | 100, 229 ms |
| 10,000 | 72, 205 ms | 4.8, 10.7 s | 0.9, 3.0 s |

An older list would have kept the speed, and lost any route that was added since. [keeping-the-list.md](replaced/keeping-the-list.md) found
a way to tell that none was.

## A sentence through locks

Receipts are locks on the pipe, so they need no second file, and vanish with the bridge. A router's name takes the same way: each five
bytes are the length of one lock, above all receipts. A file beside the pipe would have needed a permission that the guide does not give.

With `hold-time 9`, both routers dropped the routes of a frozen host after 9.0 s. For a file without it, the other actors say that a
silent actor last had routes which have since been lifted.

## Rules that match

A rule is made only for a kind that is over the limit by itself, or is 99% of the flood. At 0.9 of the limit in web traffic and 0.4 in NTP, the
largest kind was the victim's clients. Nothing in the samples says which is the attack, so it is a blackhole. So is IPv6 traffic
behind a header such as AH, which RFC 8956 lets no rule name.
