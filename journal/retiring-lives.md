# Retiring past lives

## The problem

Release 0.3.0 kept every life of every replica, and an [earlier entry](past-lives.md) had judged that cheap by its memory. Aggregators
came later, and they walked all lives three times for each proof, every 2.5 ms, and again for each feed. Each cut of a rollup copied
a map of them. A witness walked them twice for each vector that it asked for or gave.

`tests/cluster/measure_restarts.py 1` kills and restarts ten replicas at a time, has each save one count, and then watches the idle
nodes that stayed. The machine was busy with other work, so compare along the rows.

| share of a core after | 100 restarts | 3,000 | 6,000 |
| --- | --- | --- | --- |
| Aggregator, 0.3.0 | 8.1% | 30.8% | 59.4% |
| Aggregator, lives retired | 8.4% | 7.7% | 10.0% |
| Witness, 0.3.0 | 5.9% | 9.1% | 12.3% |
| Witness, lives retired | 6.5% | 5.8% | 7.1% |

A second run, on a later commit, gave 8.1%, 9.9% and 5.3% for the aggregator, and 5.4%, 7.1% and 3.8% for the witness. So what is left of the
differences is the machine's other load.

## Options

**Forget a life altogether, below a floor for each publisher.** This looked more promising than before, because the digest of a vector is a
sum: a node can fold a life into a constant without any other node knowing. It fails on the end of the life. A replica that is cut off may hold
the last unsaved update of a dead life for any length of time. Once the witnesses have forgotten where that life ended, they cannot tell that
update from a copy of one that they counted. They must refuse it, and the replica cannot take it out of totals that it has already shown. A
partition would then cost a right answer. Not built.

**Shrink a finished life to its 16-byte end, and free its `Stream`.** The ring, the claims of freshness and the log all point at streams, and rely
on their never moving. It would save 2 MB for 6,000 restarts, and a stale pointer would be a wrong total. Not built.

**Keep the record, and take the life out of all routine work.** Chosen. `Streams` has a short queue of past lives that are not finished,
and a running digest of those that are. Retiring is each node's own business, so it needs no message and no agreement. An update that
turns up late revives the life, and the simulator has a script for exactly that.

## What changed with it

- "Settled", which the vector exchange worked out afresh for each request, is the same thing as retired, and is gone.
- The feeder's own map of what it had fed became one number in the stream.
- The two earlier vectors of a rollup are kept as the streams that have moved since, and not as copies.
- A trim record is made from a list of the streams that moved.

The first plan swept all unretired streams at each turn. One life whose last update is never confirmed would have made that 400 streams a
turn for good, so a turn now stops after four that are not finished.

## What still grows

A life is 384 bytes at each witness and subscriber, and one row of each checkpoint, snapshot and whole rollup. A starting node fetches one
whole vector from each witness. After 6,000 restarts ten replicas were ready in 0.18 s, against 0.15 s on 0.3.0. In the second run it was 0.48 s.

Resident memory grew by more than the records explain: 14 MiB at the witness and 27 at the aggregator, against 17 and 12 on 0.3.0. A witness kept up to 200,000 rows
of old answers for good, in case a page was asked for again. They now go after 2 s, and in the second run it grew by 4 MiB. The aggregator grew by 14 MiB, nearly all in one
heap. We did not trace that. The likely cause is that two nodes exchange whole vectors for the few milliseconds in which one has retired a life and
the other has not, and that those ever larger buffers fragment the heap. A digest for each group of publishers would make such exchanges smaller.
