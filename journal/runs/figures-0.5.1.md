# The timed runs and seeds of 0.5.1

## Kestrel

`tallycast bench scenarios/kestrel.toml` ran alternately on 596a304 and c191e2c, on 32 EPYC cores that ran nothing else. The host was busy in the first round.
No run had a wrong total, a false fresh answer, a false flag or a miss among its 762 floods. The machine is full, so under 0.1% of the answers were fresh in each. The runs show no cost of the fixes.

| | 0.5.0 | 0.5.1 |
| --- | --- | --- |
| Flag p99 in ms | 22.5, 19.7, 19.6 | 21.1, 19.4, 19.4 |
| Worst flag in ms | 29.2, 22.0, 26.1 | 27.5, 21.3, 30.6 |
| Million entries a second | 4.8, 6.9, 8.8 | 7.4, 8.5, 9.8 |

## Seeds

Of 51,000 fresh seeds on c191e2c, 10 fail. That is the same share as the [19 of 102,000](../bugs/123-failing-seeds.md) on 596a304. None of the ten has been traced.

| failure | seeds |
| --- | --- |
| A replica is still behind the rollups after 26 s. | 85210509 |
| A replica has unsaved counts after 1 s. | 85103652 |
| A replica stays stale. | 85215277 |
| A flag is late. | 85106363, 85216328 |
| A node sends 1.3 to 1.8 times its usual datagrams. | 85002869, 85101740, 85116599, 85206535, 85211137 |

Seed 82413408 of 596a304 has been traced: a manifest names updates that a full window holds back, and a partial reader waits for them. A fix that queues the manifests in
`Publisher`, and sends each part just before the window sends its updates, passed the simulator's tests. It came too late for this release.
