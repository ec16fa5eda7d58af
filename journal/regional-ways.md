# Each region has its own ways, and all share the hosts' time

## The problem

Nothing in the fast lane knew where a node was. Replica r signalled through switches r and r + 1, wherever those stood, so an ingress 80 ms from the core learnt of its own flood after 191 to 265 ms.
Two neighbouring switches that died together lost floods ([8001](bugs/8001-neighbouring-switches-fail-together.md)). The time was one switch's, so the sides of a cut had two, and a lopsided path moved it.

## The ways

A region's switches and aggregators are a *core*. A replica uses the nearest core that has both, and a meter sends its sums straight to two switches of each core.

| how sums could cross | why not |
| --- | --- |
| Own switch k to far switch k | It fails when switch 0 of one region and switch 1 of another are dead, unless switches greet each other. It adds a batch too. |
| Own switches to every far meter | The crossings grow with the far region's meters. |
| Meter to meter | The fast thread takes only what a switch sends, and that is a guard worth keeping. |

None of those was built. Each meter's frame crosses an ocean twice, so a region with two meters sends four copies.

A region with switches and no meter does not use its switches in this lane. They could have passed signals on, but the path is the same, and going direct is the code that a lost core needs anyway.

## A lost core

A replica greets no other region while its own works, since that would double its Hellos. With the hosts' time it needs no handshake: it takes the next core to work, and sends Hello and signals at once.

Answers come a beat apart at any distance, so silence is counted from the last answer, and the next may be 30 ms later than that. This gives 145 ms for a replica 15 ms from its core. A dead meter took 300 ms to be missed, and a beat more to be told. So on a map meters greet every 25 ms, and a switch tells all at once after 125 ms.

Each of these was taken out alone, as a mutant, in three simulated regions 86 to 236 ms apart.

| without | what happens |
| --- | --- |
| Signals sent again | A flood that begins as the core dies is missed. |
| Past rises | A flood elsewhere, whose rise passed the next core before the replica came, is not flagged within 286 ms. It waits for a list. |
| The switch's prompt word of a lost meter | The turn takes over 150 ms. |
| Noticing a new epoch | A core that is back within 45 ms is never missed, and loses the floods of that time. |

A switch could have kept the past rises, which saves a hop of under a millisecond. But it must hold no frame for long, so it counts the requests and its meters send the rises again.

Turning away doubles a region's signals, so it must not follow from load. A switch whose other frames still come is given 300 ms, and so is any switch while the node's own socket is behind.

## A late replica

One whose tick was late counted as lossy, and got every repeat. The code that should have excused it compared the time with the beat's, which the tick had just overwritten. Its switches also seemed silent, so it took rates from two more.
Now the time by which a node is late is added to when it last heard each switch.

## The time

Synchronised hosts are a keeper that outranks all others. That keeps one mechanism: a node with no good clock learns the time as before, and when no host has one a switch takes over without a step.
Using the wall clock and nothing else would be less code for a map, but would leave a host without a time daemon blind, and the old code must stay for clusters with no regions.

On a map the half of a round trip counts as an error. Without that, a replica with no good clock and 20 ms in one direction had 0.9 of the limit flagged.
A clock that is called synchronised and is an hour wrong would silence its ingress, or blind its meter. It is given up when two switches contradict it. One switch is not enough, since that may be the wrong one.

Frames have 48 bits for microseconds, so each eight years of Unix time are an era. At the change, meters forget their windows once.

## Wrong guesses

- That a region must be used for a while after its own core returns could not be shown while every meter still took the world's signals. A restarted switch passed them to the far meters, which hid the gap.
- A test took a replica's digests for proof that its own switch was alive. They still came through another region's.

## What is left

- A cluster with regions in which no host is synchronised counts the traffic of far regions for little. Every node says so.
- With no aggregators, replicas take every signal from every region.
