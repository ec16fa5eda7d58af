# Rollups on a full host

## The problem

With under two cores idle, `world` could spiral. A replica's own totals got 6 s old, and took up to 11 s to converge. Its first thread took 111 µs a tick in one such run, and 55 in a calmer one.
Traces of every cut, fetch and adoption showed three things that each made a full host fuller.

| what | why it cost so much |
| --- | --- |
| The witnesses took the sending from each other three times in 10 s. | A sender stepped back when its proof was over 150 ms and three round trips old, which is 372 ms there. Under load, proofs were 100 to 450 ms old at every witness. Each takeover sent all replicas parts of two rollups at once. |
| The pages outgrew their pool. | The pool holds three rollups. Folding one took 4.8 s, or 1.2 s in haste, but the base moved every 3 s, and a second sender adds a fourth. Memory that a virtual machine has never touched costs 8 to 50 µs a page, where folding a whole rollup takes 4 ms. |
| A replica whose queue had overflowed fetched every rollup that it had missed. | That was 2,500 to 4,600 pages each, from neighbours that were as starved. Up to 113 replicas did so at once, and kept all of those rollups meanwhile. Few asked for a whole one, since a fetch was under way. |

## What was built

- A far sender is replaced only when its proof lags by six round trips. With one region nothing changes. A sender that is dead or cut off is still replaced as soon, because the others go by its replies.
- As the pool runs out, each of its last chunks pays for two segments of the fold. That work was due anyway. While a whole rollup is needed, the latest is folded too.
- For 2.7 s after a gap of 600 ms between its polls, a replica drops any multicast rollup of which it lacks over 512 pages. The next one either applies, or shows that it needs a whole one, which all who are behind then share.

The last rule is tied to the standstill. On a narrow or lossy link, a whole rollup would lose as much, and fetching is right.

## Figures

These are single runs of `world` for 10 s, with a clang build and no fault. They were not alternate, and the three changes were not measured apart.

| | before, on 32 cores | after, on 31 |
| --- | --- | --- |
| Takeovers | 3 | 0 |
| A replica's first thread, µs a tick | 111 | 72 |
| A replica's MiB | 135 | 126 |
| Age of own totals, p99, ms | 2,335 | 2,159 |
| Convergence, ms | 915 | 732 |

In the second run 12 replicas overflowed, and none lacked enough for the third rule. So only unit tests show that one at work.
In a healthy `kestrel`, with its replicas dealt between two builds, the early fold changed nothing: the first thread took 48.4 µs with it and 48.6 without. We did not count that run's page faults.

## Not done

**A deeper overload still spirals.** A later run with all three changes, of 7 s, shared the machine with a sampler that ran in real time throughout. Ticks were up to 124 ms late, own totals 7.2 s old, and convergence took 6.9 s. Totals were exact. It was [traced later](when-cores-are-taken.md#replicas-that-stay-behind).
Earlier traces also showed that a dead switch's lost pages raise everyone's spares to 9% for 3 s, and that replicas ask again and again for a small rollup that a takeover has abandoned.

The age still misses its 2 s on a full machine. Two rollups take 1,530 ms, of which making them takes 160. The proof and the way add 400 to 600.
Sending faster by the measured lag would meet it, for about a fifth more pages (est.), on a host that has no room for them.
