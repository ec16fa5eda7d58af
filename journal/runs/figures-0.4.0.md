# The timed runs of release 0.4.0

[The manual](../../docs/performance.md) has the figures that stand. This file has every run behind them, and the earlier ones.

## Before the meter pool and the final window

On a slow 32-core machine, at 805992f and alternately with 0.3.0. Each cell has three runs.

| | 805992f | 0.3.0 |
| --- | --- | --- |
| `kestrel` for 8 s: flag p99 in ms | 41, 47, 42 | 1,038, 180, 111 |
| Floods missed | 0, 0, 0 | 12, 0, 0 |
| Million entries a second, of 40 offered | 14 to 17 | 5, 26, 28 |
| `box-400` for 4 s: floods missed | 30 to 38 | 30 to 38, with 20 to 25 false flags |

Where the machine is too small, the fast lane takes its share first, and so fewer entries are saved each second than before.

## The final runs

`kestrel` and the load curve ran at 9724140, on a quiet machine with EPYC cores of family 25. The scenarios without aggregators ran at 4ef0235, and those with faults at 100951a,
on other machines of 32 cores. The only later changes to the product are what `status` says after a loss of rates, a bound against an overflow, and a wait before a replica leaves its host's leaf. `kestrel` was not timed alternately with 0.3.0 or with the baseline at
full length, and the baseline was not timed at all.

The switches sent 3.8 to 4.0 million datagrams a second in `kestrel`, and took 5.5 cores. The aggregators took 3.9, the witnesses 1.9, and the replicas the other 15. The p99 of a tick's
lateness was 14.9, 7.4 and 11.1 ms in the three runs, and 44.5 ms on 20 cores, which is the order of their flag times. So the next thing to try is the tick on the fast thread,
which [fast-lane.md](../fast-lane.md) set aside.

| Also measured, alternately | 4ef0235 | 0.3.0 |
| --- | --- | --- |
| `dense-100`, million entries a second | 5.9, 7.0, 7.2 | 5.2, 5.3, 4.7 |
| `dense-100`, drain in s | 0.85, 0.94, 0.84 | 4.2, 4.2, 4.1 |
| `box-400`, drain in s | 1.8, 1.6, 1.6 | 7.1, 5.2, 6.0 |
| `box-400`, fresh share | 0.13, 0.16, 0.16 | 0.08, 0.10, 0.11 |

The fresh share of `dense-100` is much worse than on 0.3.0. We did not trace it. The cluster now keeps 27 to 29 cores busy there where it kept 25, and carries more entries.

**A starved host still blinds the detector.** One of three rounds of the fault scenarios ran on a host whose virtual cores waited 1,091 s in all. Three scenarios then missed 126 to 161
floods. We did not check what `status` said in those runs.

**`carpet` is worse than on 0.3.0,** which passed it with aggregators on a faster machine. `spray`, `carpet`, `outage` and `many-topics` ran at 936c9f0, and we saw the results too late to act on them.
One more run of `carpet` with aggregators, at db1b330 on the machine that ran `kestrel` and beside a build, missed no flood and had a p99 of 54 ms. A profile there showed the meter's thread 35% busy between
carpets and 74% during one, with no single hot spot: 23% in taking entries, and 8% each in sampling, sifting and searching. So we think that this one thread falls behind on the slower machine, and then drops signals. It was not profiled there. Dividing the keys among several meter threads is the thing to try.

## The load curve

[load-curve.jsonl](load-curve.jsonl) has the reports. We guessed that the machine saves 30 million entries a second, as it does in `kestrel`, and ran 1, 2, 5 and 10 times that. With 8 subscribers it
saves about 60 million, so the loads are labelled by that, and one run at 600 million was added. Its twin on 0.3.0 was cut off by our own time limit.

| Million entries a second offered | 30 | 60 | 150 | 300 | 600 |
| --- | --- | --- | --- | --- | --- |
| 0.4.0, flag p99 in ms | 16.2 | 16.2 | 17.8 | 21.6 | 58.4 |
| 0.3.0, flag p99 in ms | 18.1 | 18.4 | 34.2 | 37.6 | |
| 0.4.0, cores | 10.2 | 15.5 | 20.9 | 26.4 | 31.0 |
| 0.3.0, cores | 7.8 | 12.3 | 22.3 | 21.0 | |

Release 0.3.0 does not collapse here. Ten seconds of steady overload with a high limit is the case that heavy-first was built for. The fast lane costs about a quarter more processor time at loads that both carry.
