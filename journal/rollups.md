# Rollups carry the low bits of totals, not sums

## The problem

In 0.2.0 every subscriber took every entry: 1,400 Mbit/s and 0.29 core at Kestrel's load, so 60 subscribers filled a
32-core machine. An aggregator can send each changed key once in 400 ms instead of 8 times. The hard part is not the
saving but the takeover. With three aggregators and no agreement, two can send at once, and a dying one reaches only
some replicas. Replicas then stand on different vectors.

## Options

**Sums between two vectors.** This was the plan. A rollup applies only on top of exactly the vector that it starts from.
So a follower must be able to reproduce any sender's vector, which means keeping every body since the last rollup
(72 MB at Kestrel) and decoding 16 million entries again when it takes over. A fork needs one rollup for each branch,
or a way to undo one. It was worked out on paper and not built.

**Low bits of the new total.** For each key that has grown, send as many low bits of the new total as the growth since
the first vector has. A receiver whose own total lies anywhere between the two takes the least number, from its own
upward, with those low bits. That costs the same bits as a sum coded at the same width, and it changes the problem:

- A rollup applies on top of *any* vector between its two. One rollup from before a fork serves both branches.
- The sender needs only a bound on each key's growth, not its exact value at someone else's vector. So each aggregator
  cuts on its own, and keeps no bodies.
- A rollup from the empty vector is a snapshot, so there is no second mechanism for catching up.
- Who sends, and from which cut, can be decided by rough times. Safety rests only on the receiver's comparison of vectors.

It needs counts that only grow. They are 64-bit and wrap, and an application may well add 2^64 - 1 to subtract one. A key
whose growth passes 2^64 is therefore marked, and sent with all its bits. `model/` checks the scheme, and fails without
the comparison of vectors or with unsaved updates.

This one was chosen.

## Folding was the cost, and the fix was not to fold

The first version kept four rollups coded and folded them into the totals in one pass, to save memory traffic. I expected
1.2 ns a key. Profiled with 200 replicas at half of Kestrel's load, on one 32-core machine:

| version | folding, cores for a replica | all of a replica | its Mbit/s |
| --- | --- | --- | --- |
| Four rollups in a pass, plain code (1003131) | 0.017, or 3.5 ns a key | 0.053 | 93 |
| Up to eight rollups from the same first vector (89f8bf4) | 0.005 | 0.042 | 110 |
| The same with AVX-512 (903c8bb) | 0.0024 | 0.037 | 111 |

The second row uses the same property again. A rollup from the same first vector as the last one makes that one needless, so
the replica drops it unfolded. Each doubling of the span costs two bits a key. The sender moves to a new first vector
after eight rollups, or when they have grown by a third, which happens at once when traffic is sparse. As a side effect, a
replica that misses a whole rollup usually loses nothing.

Never folding at all, with a whole rollup every few seconds in place of the totals, would have needed about 100 MB for
each replica. It was not built.

## Resending fed itself

The first sender sent every page again whose echo was overdue. When the switch was merely slow, that doubled the load
that made it slow: 17 million duplicate pages in 6 s, 383 Mbit/s at each replica, and a flag p99 of 247 ms. Now a page is
sent again only once a later sending has been echoed. While nothing is echoed, one page probes the next switch.

## Pacing, and who gets the processor

The first rollups came every 400 ms and were sent in 240 ms. At 300 replicas that was 123 Mbit/s each and 21 cores in all, and at 400
the machine collapsed. We had budgeted the bytes. The cost was in the wake-ups: each train of datagrams wakes every replica. One train
every 7 ms, a rollup in at most 900 ms, and a faster pace only in a lull gave 67 Mbit/s and 0.028 core at 400. The price is that a
replica's own totals are up to 2 s old at the heaviest load, where the design had 800 ms.

With `kestrel` confined to 18 cores, all 64 floods were missed. The 400 replicas starved the three witnesses and three aggregators that
they all wait for. Raising those six to niceness -17 gave no missed flood, at a flag p99 of 440 ms. We also tried letting a replica glance
at its socket between pieces of other work, to get flags sooner. It made no difference that we could measure.

## A plain read after a local one

The independent check found that a `read` could give less than an earlier `read_local`, when the only aggregator within reach stood still
and another's rollups went on. We had thought of own totals as always the older. Showing them now sets a floor: the next aggregator's answer
must be proved to hold all that was saved when that rollup came. Putting local reads wholly into the order of answers would have
made them refusable, and they are the read that must always work.

## Smaller choices

- The head, which has the vectors, goes last. A replica that has it knows that what it lacks is lost, so there are no
  timers for gaps while pages are on their way.
- Pages keep the aggregator's signature, so a peer serves a repair with no work but a copy.
- Whole rollups have multicast lanes of their own. A replica in a crash loop costs the others nothing.
- Rollups go through the last switch that answers, and updates through the first.
- Fresh memory costs about 0.4 s for each GiB on a virtual machine, and all replicas get a rollup in the same instant.
  Pages therefore come from a pool that is touched at the start.
