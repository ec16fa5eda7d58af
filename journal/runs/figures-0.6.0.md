# The timed runs, seeds and soak of 0.6.0

## Kestrel

`tallycast bench scenarios/kestrel.toml` ran alternately on ad51e81 and db3e321, on 32 EPYC cores that ran nothing else.
No run had a wrong total, a false fresh answer, a false flag or a miss among its 762 floods. The machine is full, so under 0.1% of the answers were fresh in each.
The new release saved fewer entries in every round, though the ranges overlap. That was not traced.

| | 0.5.1 | 0.6.0 |
| --- | --- | --- |
| Flag p99 in ms | 20.2, 19.2, 19.2 | 19.4, 19.5, 19.2 |
| Worst flag in ms | 26.6, 19.8, 19.7 | 19.7, 33.3, 28.7 |
| Million entries a second | 8.6, 10.2, 12.2 | 8.4, 5.2, 11.6 |

[Bug 133](../bugs/133-carpets-and-sprays-miss-floods.md) has the runs of `big-carpet`.

## Seeds

Of 51,000 fresh seeds on db3e321, 5 fail, where 10 did on 0.5.1. [Bug 123](../bugs/123-failing-seeds.md) has their causes, which were traced after the release.

| failure | seeds |
| --- | --- |
| A replica is still behind the rollups after 15 s. | 87125687 |
| A replica stays stale. | 87135383 |
| A flag is late. | 87108946 |
| An aggregator sends 1.4 times its usual datagrams. | 87101738, 87145261 |

## Soak

The soak of [bug 150](../bugs/150-memory-grows-with-restarts.md) ran for 2,223 s on a build from the middle of this release, just before 92f1d12, with 273 restarts and 665 pauses. Its 88,734 saved publishes had no wrong answer, alert or ban.
The machine's load was 100 to 270, so it judged no times: 111 returns to normal were late, and 69 flags. A replica's memory went from 80 to 101 MiB, by steps of 5, 8, 1, 4 and 1 in each sixth, so it is still not seen to level off.
