# The timed runs, seeds and soak of 0.6.1

## Kestrel

`tallycast bench scenarios/kestrel.toml` ran alternately on 2d48eab and 3a40271, on 32 virtual EPYC cores that ran nothing else. The latter still had three fixes that were then undone, none of them in the protocol.
The machine's host was busy: in each run the cores waited for it for 60 to 312 s in all. So these runs do not show what the fixes cost. No run had a wrong total, a false fresh answer, a false flag or a miss among its 762 floods.

| | 0.6.0 | 0.6.1 |
| --- | --- | --- |
| Flag p99 in ms | 34.7, 56.9, 22.8 | 23.3, 27.8, 28.6 |
| Worst flag in ms | 199, 105, 30 | 128, 38, 85 |
| Million entries a second | 3.0, 0, 7.5 | 0, 5.2, 5.6 |

The [manual's figures](../../docs/performance.md) are of d621064 and f3bbbbb, alternately, on a quieter host.

## Seeds

Of 51,000 fresh seeds from 93100000 on d621064, 3 fail, where 5 did on 0.6.0. None gave a wrong answer. Each was traced later on 644b0d9, and none loses data. None has a test.

| failure | seed | cause |
| --- | --- | --- |
| A replica gets no acknowledgment in time. | 93143665 | Its link to a switch was cut 2 ms after it had published, and before the receipts came. It moved to the other switch, but asked the witnesses for a detour only 83 ms after the cut, and the checker allows 100. All three witnesses had the update. |
| A replica has counts that are not saved after 1 s. | 93139262 | Witness 0 stalled 45 ms into the first start. Then all nodes lost power, and witness 2's disk was damaged. The witnesses reported two empty or damaged folders and waited, with equal vectors, and no replica gave totals. That is [bug 2604](../bugs/2604-damage-in-the-first-start.md). |
| A replica sends 1.3 times its usual datagrams during loss. | 93128305 | It takes the updates of three shards at 15% loss, and its two commonest kinds were requests for repairs. It is the excess of [bug 123](../bugs/123-failing-seeds.md). |

## Other scenarios

Each ran once on 0.6.0, on the same kind of machine. None had a wrong total, a false fresh answer or a false flag.

| scenario | floods missed | flag p99 in ms | worst flag in ms |
| --- | --- | --- | --- |
| `spray` | 33 of 511 | 571 | 726 |
| `big-carpet` | 0 | 107 | 119 |
| `kestrel-margins` | 0 | 39 | 93 |
| `carpet` | 0 | 32 | 38 |
| `margins` | 0 | 26 | 27 |
| `stall` | 0 | 26 | 26 |
| `no-witnesses` | 0 | 26 | 29 |
| `heavy-loss` | 0 | 24 | 28 |
| `low-limit` | 0 | 18 | 36 |
| `choked` | 0 | 18 | 25 |
| `outage` | 0 | 16 | 16 |

## Soak

The soak of [bug 150](../bugs/150-memory-grows-with-restarts.md) ran for 3,611 s on 0.6.0, with 656 starts and 1,619 pauses, on four cores of a busy machine. Its 185,929 saved publishes had no wrong answer, alert or ban, and all 4,812 flags that were owed came within 32 ms.
Eight returns to normal were late on starved cores. These are the most MiB in each sixth.

| | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| A replica's memory | 89 | 101 | 103 | 114 | 116 | 116 |
| An aggregator's memory | 104 | 110 | 114 | 115 | 116 | 115 |
| A witness's memory | 71 | 71 | 71 | 71 | 71 | 72 |
| A leaf's memory | 25 | 27 | 29 | 30 | 30 | 32 |
| A replica's folder | 0.6 | 1.4 | 1.9 | 2.7 | 3.2 | 3.8 |

A first try with the same seed, on cores that builds were filling, ended after 230 s because a replica did not answer as ready in time. Calls to every node, and the checker's own timers, had stood still for 20 s and more.
The checker also reported a read of 371 packets where 370 calls were on record. The read came 18 ms before the run was cut short, and a call in flight is not recorded then, which would explain it. Neither was traced further.
The checker now records such a call with an unknown outcome, and a test shows that it did not before.
