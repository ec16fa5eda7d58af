# A standby leaf in place of stand-ins

## The problem

A leaf's death was the hardest single failure. Each replica that left it took a whole stream from another host, over one shared link.
Release 0.2.0 had a replica pass the stream on for its host: a stand-in. That worked in the simulator, and on real hosts it still
collapsed at one death in 48, because the stand-in was a replica with a backlog of its own. It also brought crowds, a second Welcome,
and a guess about whether a frame from a neighbour was a repair or a relayed update. Repair had grown lines of neighbours, promises,
let-downs, hearsay and a second window for the same hosts.

With sums, a replica's stream is light. We expected that all of this could simply go.

## What we tried

The figures are from the simulator: 12 replicas that take updates, behind one link with room for 1.5 streams. Traffic is in
milliseconds of the stream.

| what happens | 0.2.0 | everything deleted | suppressed requests |
| --- | --- | --- | --- |
| 50 ms are lost at the leaf, with a queue of 50 ms | 37 extra, fresh at once | 467 extra, fresh after 832 ms | 38 extra, fresh at once |
| The same with a queue of 5 ms | The same | 2,792 extra, not fresh in 1 s | 38 extra, fresh at once |
| The link has 0.6 of the load for 300 ms | 59 to 355 extra, fresh after 313 to 803 ms | Not fresh in 1 s with any queue | 86 to 187 extra, fresh after 230 to 919 ms |
| The leaf dies during a flood, with room for 3.3 streams | Flags in time | Flags late, even with a second leaf | Flags in time, with a second leaf |

**Deleting everything lost,** and was never committed. Taking updates is still the library's default, and those replicas still
lose the same frames together. So something has to fetch once for the host.

**Suppression does that with one rule,** which reliable multicast has long used. A replica waits by its rank before it asks
beyond its neighbours, the one that fetches hands the update to the leaf, and each copy makes the others wait again. Nobody promises anything,
so nothing can be let down. Three guesses were wrong on the way:

- A cap of 500 ms on the wait was meant to prevent starvation. After a long overload every stream was older than that, so all twelve
  fetched at once. No cap is needed, because the copies stop when the fetcher has nothing more to fetch.
- We measured the wait in timeouts. The timeout is smoothed, and a queue of 200 ms builds faster than it follows. The wait now
  uses the last round trip if that is longer, which took the extra traffic from 438 to 86.
- We thought that snapshots could go straight to the witnesses. Twelve images then took 4,457 ms of the link, so a replica still asks its first neighbour.

**A second leaf replaces the stand-in.** We had rejected it because it doubled the link's load at all times. A leaf now subscribes to the union
of what its subscribers want, so an unused one is nearly free. Five stalls of the first leaf cost 151 extra and lose nothing, against 190 with a stand-in.
That figure was 226, with losses, while a returning replica kept its old subscription for a whole timeout. It now lets go at the home leaf's first update.

**Rates come from two leaves at once.** A replica that takes sums hears too little to notice a dead leaf within a flag's 50 ms, unless it
asks a hundred times a second. A second copy of the rates needs no noticing at all, and covers a leaf that is only slow.

## What went, and what stayed

| | 0.2.0 | now |
| --- | --- | --- |
| Mechanisms for a host's leaf and repairs | Stand-ins, crowds, lines, promises, let-downs, passing on the news of a lost body, hearsay, two windows, comparing the newest stamps of leaves | A standby, suppression, one window, a leaf's own measure of lateness |
| Failure detectors | One for switches and one for leaves, with no named states | `Contact`, with three states |
| Named durations in `sync`, `switch` and the stand-in | 32, in many files | 25 in `timers.hpp`, of which several had no name before, and 7 elsewhere |
| Lines there | 3,650 | About 3,630, with subscriptions, traffic classes and paged vectors added |

Hearsay went without a trace: no test of late frames needs it. Detours stayed, by reasoning and not by trial. A node that cannot hear the
witnesses' switch has no other way to get their receipts, and sending them through every switch would wake every subscriber twice.
The second tier stayed, because one switch could not feed 20 hosts in [the fleet runs](fleet.md).

## The price

A host whose replicas take updates, with one leaf and a narrow link, now flags late while that leaf is away. It recovers
458 ms after the leaf is back. The cure is a second leaf or sums, and the operator has to choose it. None of this has been measured on real hosts.
