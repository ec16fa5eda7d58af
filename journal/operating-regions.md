# Operating a cluster at a distance

## The problem

The lanes knew the map, and the detector and the commands did not. A search of both found about 250 fixed times. Most are about routers, disks or people. Those below wait for another node.

The first run of the manual's three regions, with round trips of 86, 260 and 340 ms and 0.1% loss, had the old waits. Its ban, unban, `apply` and backup all worked, so the faults of waiting below come from arithmetic, and not from a failed run.
What did fail was `status`. It printed 19 problems for a healthy cluster, most of them the lanes' of that hour, and called every replica's totals stale. During a cut it told the operator to start six nodes that were running.

## A rig with real delay

The kernel has no `netem`, and the nodes' own test hooks delay only their UDP. The bans and the commands use TCP.

| option | verdict |
| --- | --- |
| `vde` with `wirefilter` | Not tried. It needs two more packages in CI, and a pair of taps and two processes for each pair of regions. |
| A proxy for TCP | Not tried. It answers a SYN at once, and hides what a lost segment costs, which is the point. |
| **A tunnel device for each region, and a process that holds its IP packets** | Chosen. It is 40 lines. `status` measured 86.7, 260.7 and 340.8 ms. Each process took a fifth of a core. |

`tests/hosts/world.py` is the rig, and `regions.py` the test. All hosts share one clock, so a preloaded `adjtimex` says that it is synchronised.

## Waits

One number enters them all: R, the longest declared round trip. It is zero with no regions, so such a cluster waits as before.
A wait for each pair would notice a dead neighbour sooner. But a command does not know where it is, and a callee's own work may cross any path, so outer waits could have ended before inner ones.

| wait | was | now | why |
| --- | --- | --- | --- |
| Any HTTP call | 250 ms to 60 s | 4 R more, and the round trips that the call says its callee makes | A probe of 250 or 300 ms could never succeed at 340. A lost SYN takes a second, which ended a status call: among 430 nodes at 0.1% loss, one run in two would have called a node dead (est.). |
| Any call to the register | 1 to 15 s | 6 R more | A swap takes three to five round trips. A program's own limit in `declare` still holds. |
| An actor's silence and settling | 0.5 s | 6 R more, by the actors' and witnesses' paths only | A first call is two connections with TLS. One lost segment would have made a second leader. |
| Reading and saving an order, and the roll call | 1.2 and 1.6 s | 6 R and 12 R more | At 340 ms the save alone takes up to 1.7 s. |
| An ingress's samples | 1 and 2 s | 6 R more | Otherwise a far ingress counts as unheard, and its flood as over. |
| Matching a flood to its flag | 100 ms | R more | A far burst is over before its flag comes. |
| A router's heir, and a stop that lends routers | 5 s | 6 R and 12 R more | A move is three changes of a cell. |
| A rival writer of prefixes | 250 ms a piece | 6 R more a piece | Two writers would cut each other short for ever. |
| **Both grants of 3 s** | 3 s | **3 s** | A router's grant must be as long at its holder as at whoever forces it away, and two nodes may have different paths during a change. The holder now counts the witnesses' time as rest, so a renewal takes at most 7 R. That suffices to about 430 ms (est.). Past that, counts wait and none is lost. |

Whom to ask mattered as much. Commands tried replicas in the file's order, so a cut-off first region would have cost a timeout for each of its replicas. They now race a connection to two replicas of each region, and begin with the winner's.
Every far answer is stale, so they also used to try eight replicas for a better one.

Timed on a busy machine, from the farthest ingress, with a debug build:

| | before | after |
| --- | --- | --- |
| Ban by hand, and unban | 2.8 and 2.9 s, with the actors in the two near regions | 3.8 and 4.6 s, with an actor 340 ms away |
| The same from the first region: `alerts` | 3.2 s | 0.3 s |
| `apply`, and `backup` | 5.1 and 3.7 s | 5.4 and 3.3 s |
| `apply` of 200,000 new prefixes | not run | 32 s |
| A router's move from one ocean's side to the other | not run | 4 s after `apply`, and exact |

Spreading the actors costs an order a second or two, since an unban needs each one's word twice. It buys two actors after any one region's loss.

## Status

Nodes say which cores they hear, and the command joins that into one state for each region. It then leaves out the complaints that a state explains, which it knows by how they begin.
A cause in each problem would be sturdier than its words, but problems are plain strings in the library's interface. The rig fails if a symptom comes back.

## Changing the map

Signals and sums name a region by its name's digest, so nodes with different maps never count traffic twice. Refusing a change would have meant stopping the whole cluster to gain regions. So each node takes the map at its restart.
The default actors follow from the map, and an unban is confirmed by the actors that its node knows. So `apply` refuses a map that would change them, until they are named.

## Left

- Prefixes are saved one piece of 128 KiB after another.
