# An outside check of dated ticks

## The problem

Since release 0.4.0 the tick, the meter, the common clock, the replica's threads, snapshots, recovery from two lost disks, inputs and the
actors were all rewritten, and P2, P4, P8, P10 and P11 became stricter. The [history checker](independent-check-of-detection.md) drove only HTTP,
one call at a time, and its crowd never moved. A model that wrote none of the program extended it from the promises and the manual. It read the
source only to explain what a run had found, and to review the changed tests.

## What is promised, and how it is judged

| promise | what counts as broken | through |
| --- | --- | --- |
| P1, each count once | A total is not the sum of a publisher's first calls, or has a refused one. A clean stop loses an added count. | HTTP, C++, C |
| P2, order, also within a tick | A read has part of a later call before an earlier one is whole. A total falls, between any two threads. | HTTP, C++, C |
| P3, convergence | Replicas differ after the load stops, or a sprayed packet is missing. The library's check compares all 524,288 keys. | HTTP, C++, C |
| P4, freshness | An answer lacks what was saved before its age, counted from its return. It is fresh with over half of the publishers silent or holding counts back, or with a dead one unnamed. | HTTP, C++, C |
| P5 and P6, restarts and outages | A restarted node lacks a saved call, with any disk. A call is saved with no switch or with one witness. | HTTP, and the first in C++ and C |
| P7, stamps | Two calls get one stamp. In the library, two runs do. | HTTP, C++, C |
| P8, detection | 30 ms at 1.15 times the limit is missed or late. 0.9 times is flagged, as it moves or as a backlog. A flag comes a second after its traffic. | sFlow, `Adder` |
| P9, never blind in silence | No cause is given in 2 s. A flood at or above the stated sure rate is missed. Before, only a miss at `full` counted. | HTTP |
| P10, recovery | Memory grows late in an overload. A replica is not normal 20 s after one. | HTTP |
| P11, bans | An address is banned without proof, or too long. | HTTP |
| The manual: stop, upgrade and start | Anything that release 0.4.0 saved is missing. | HTTP |
| The manual: two lost disks, and files that vanish | Anything saved is missing, though the replicas ran on or the witnesses had 2 s. | HTTP, C++, C |

## The method

`tests/history/library.py` is new. Each replica is a program with up to eight threads, and one of them uses the C interface. Two threads publish bursts of
calls without waiting: one to a thousand keys, and then three to ever lower keys, which is the order that a sorted tick would reverse. Three read, one of
them every key. The others add. All share the monotonic clock, so they agree without talking on whose turn each millisecond is. Eleven crowds at 0.9
times the limit move between the ingresses every 1 to 1,499 ms. Four are marked on time, six come as backlogs, and one has no marks.

`run.py` gained sFlow with real uptimes and sequence numbers, which moves or is held for up to 1.2 s, and `--upgrade-from`. Each check has a doctored
record that it must catch, but for the library's checks of P3, P5 and flag times. The stricter check of P4 also caught release 0.4.0, 69 times, before an upgrade.

## The runs

The machine had 32 cores and a load of 60 to 250, so these runs judge answers and not times. Publishes are saved, refused and unknown.

| on | through | replicas | faults | publishes | reads | findings |
| --- | --- | --- | --- | --- | --- | --- |
| cd9ce04 | HTTP | 5, updates | 29 | 8,638 / 3,304 / 46 | 19,851 | None |
| cd9ce04 | HTTP | 5, sums | 31 | 12,879 / 849 / 36 | 20,452 | None |
| cd9ce04 | HTTP | 4, sums, 2 shards | 30 | 10,712 / 2,169 / 46 | 17,811 | None |
| cd9ce04 | HTTP | 4, updates, upgraded from 0.4.0 | 9 | 981 / 100 / 21 | 2,114 | None |
| cd9ce04 | HTTP | 4, updates, moving crowds | 5 | 1,232 / 3 / 0 | 2,063 | 2 |
| cd9ce04 | Library | 4, updates | 9 | 25,269 / 3,766 / 171 | 12,731 | 1 |
| cd9ce04 | Library | 4, sums | 9 | 28,852 / 4,839 / 200 | 12,610 | None |
| cd9ce04 | Library | 3, sums, 2 shards | 11 | 23,488 / 2,822 / 141 | 8,953 | None |
| dbdf7b4 | HTTP | 4, sums, 2 shards, upgraded from 0.4.0 | 9 | 2,113 / 119 / 18 | 3,360 | None |
| dbdf7b4 | HTTP | 4, updates, backlogs | 5 | 1,471 / 58 / 7 | 2,932 | 2 |
| dbdf7b4 | Library | 4, updates, slow switches | 6 | 20,207 / 5,464 / 30 | 16,976 | 1 |
| dbdf7b4 | Library | 4, sums, slow switches | 8 | 27,298 / 4,022 / 24 | 16,520 | 1 |
| dbdf7b4 | Library | 4, updates | 10 | 26,671 / 4,027 / 192 | 14,342 | None |
| dbdf7b4 | Library | 4, sums, 2 shards | 10 | 18,542 / 4,075 / 153 | 7,027 | 4 |
| a79cf90 | Library | 4, sums, pauses | 4 | 11,385 / 557 / 0 | 4,638 | 3 |
| a79cf90 | Library | 4, updates, pauses | 4 | 11,863 / 962 / 1 | 5,137 | None |
| 2c61dac | Library | 4, updates, lost folders | 10 | 28,335 / 947 / 21 | 12,187 | None |
| 2c61dac | Library | 4, sums, lost folders | 11 | 30,004 / 840 / 20 | 11,903 | None |
| 2c61dac | HTTP | 4, sums, 2 shards, lost folders | 9 | 2,993 / 35 / 12 | 4,473 | None |
| 2c61dac | HTTP | 5, updates | 18 | 4,134 / 1,674 / 35 | 9,837 | None |
| 2c61dac | HTTP | 5, sums | 17 | 5,168 / 1,126 / 26 | 9,216 | None |
| 2c61dac | HTTP | 100, sums | 8 | 20,609 / 1,838 / 166 | 39,436 | None |
| b662b18 | HTTP | 4, updates, single stops | 3 | 2,884 / 3 / 0 | 4,985 | 5 |
| b662b18 | HTTP | 4, sums, single stops | 3 | 4,408 / 1 / 0 | 7,986 | 5 |
| b662b18 | Both | Nine runs, one with 100 replicas | 77 | 73,886 / 8,054 / 338 | 91,983 | 1, 2, 5 |
| 5ea02be | HTTP | 4, updates: three runs of crowds, backlogs and single stops | 12 | 6,971 / 6 / 0 | 11,820 | 5 |

The faults include the calm spells. Among the nine runs, the 100 replicas raised all 800 flags that were due, after 18.6 ms at the median and 26.5 ms at most.
In most other runs some flags and bans were late or missing, and `late_signals` outlasted 20 s, while nodes waited seconds for a core. Those times
need a quiet machine. An earlier run with 100 replicas is left out: at a load of 200 the checker took over its 60 s to ask them all whether they were ready.

## Findings

No total was wrong, no call overtook another, no answer was falsely fresh, and nobody was wrongly banned. Four findings are false flags, and one is a flood missed in silence.

| | what happened | to repeat it | then |
| --- | --- | --- | --- |
| 1 | All switches were dead, and one started while it was short of processor time. Marked crowds at 0.9 times the limit were then flagged as they moved, at up to 1.8 times, in 11 of 27 such starts. A starved machine had first done it by itself. | `library.py --faults switches_return_slowly` | Changed in 89faf13. The last pass had six such starts, and no false flag. |
| 2 | sFlow at 0.9 times the limit that moved between routers was flagged at up to 1.2 times. The first 10 ms after a router's pause were spread over the pause, when another router had carried the same traffic. | `run.py --faults wandering_crowd` | Fixed in 83170e2. Five rounds of crowds and backlogs then raised nothing. |
| 3 | A replica that woke from a pause of 3 s gave `Replica::listen` rises of that age, in 3 of 3. Only the program's detector left them out. | `library.py --aggregators 1 --faults replica_paused` | Fixed in 857e528. |
| 4 | A crowd with no marks was flagged at 1.02 times the limit, once, on a starved machine. C had no way to mark. | Not repeated. | 857e528 added `tallycast_mark`. Counts with no marks still rest on timely ticks. |
| 5 | The ingresses were stopped for 0.8 s while a flood passed. It was missed, with a sure rate of 1.15 times the limit, or with `full` if all nodes had stopped. Stops of 0.45 and 0.62 s only delayed the flag. | `run.py --faults single_stops` | Changed in 89faf13, but the check still failed in the last pass. Stops hid 5 of 9 floods, and for two the checker saw no warning. The replicas had logged one: see below. |

**Wrong guesses.** The first test of finding 3 passed, because every flood went through every ingress, so pausing a replica also removed the floods.
Half of them now stay at one ingress. The first check of the age at return blamed up to 64 reads a run. It now takes off the time that the kernel says
the caller waited for a core, and leaves out faults with pauses. Two floods that seemed to be missed had been flagged after the checker's last look, so it now looks again.

**Not checked.** The kernel had neither `netem` nor `nft`'s queue, so no link had a delay, and P10's node at 500 ms rests on the simulator. So do missing
syncs. The host's clock was not synchronised, so only round trips placed the ticks. Routers were not run.

## The last pass

The nine runs were made once more, and only once, on the release build of 127f309. They took 191 s. **Three passed, and six failed on times. None had a wrong answer.**
The machine was not quiet: its 32 cores had a load of 33 to 88, from eight of the runs at once and from sanitizer tests beside them. The checker itself at times stood still for over a second.

There were 78 faults, with the calm spells, and 100,196 reads. Of the publishes, 82,419 were saved, 7,390 refused and 338 unknown. The library's runs raised 1,632 flags, and none was false.
A late flag counts as starved if the waits for a core are enough to explain it.

| through | replicas | flags with a deadline | median and slowest, ms | what it reported |
| --- | --- | --- | --- | --- |
| HTTP | 6, updates | 66 of 66 | 22.8, 532 | Failed. P8: 5 late and 13 starved. |
| HTTP | 6, sums | 54 of 54 | 24.7, 485 | Failed. P8: 5 late and 7 starved. |
| HTTP | 4, sums, 2 shards | 32 of 32 | 49.7, 264 | Failed. P10: 4 late. P8: 16 starved. |
| HTTP | 4, crowds and stops | 20 of 20 | 23.8, 293 | Failed. P9: 2 missed in silence. P8: 8 starved. |
| HTTP | 4, upgraded from 0.4.0 | 24 of 32 | 24.6, 347 | Failed. P8: 4 late. P10: 4 late. The eight missing flags were 0.4.0's, under a spray. |
| HTTP | 100, sums | 300 of 300 | 18.4, 24.3 | Passed, but only 3 of its 11 floods were sent as planned and judged. |
| Library | 4, updates | 72 | 25.0, 29.0 | Passed. |
| Library | 4, sums | 48 | 25.1, 50.8 | Failed. P8: 3 late. |
| Library | 3, sums, 2 shards | 16 | 25.5, 29.7 | Passed. |

- **P8.** The late flags came in calm spells. Over HTTP they were three floods, whose paths had waited 192 to 419 ms for a core. Starvation is the likely cause, but this pass does not prove it.
- **P10.** In two runs all four replicas were not yet normal 20 s after the end. The answers that were printed gave `late_signals`, and the load was still about 80.
- **P9.** Stops of all ingresses for 0.45 and 0.8 s each hid a flood, and the checker's last answers, after 2.1 and 5.1 s, said `full`. Both times every replica had logged, within about a second of waking, that the signals
  had gaps. So the program was not silent. But it shows a single stop for only a second, and the stalled checker probably asked too late. A slow scrape could miss it in the same way.
- **Stops.** The three other hidden floods were reported as `blind`. One followed a stop of the switches for 0.45 s, and the cause that the checker saw was the unrelated `sflow_silent`.
  Earlier, stops of 0.45 s had only delayed the flag. Why two of them now hid one is not known, since all three stops of 0.62 s did not.

## The changed fault tests

These are all changes to `tests/`, `scenarios/` and `model/` from f3bbbbb to 5ea02be that removed or altered a check. The benchmark's judge only gained checks.

| change | as strict? |
| --- | --- |
| The spool's tests, its part of the old folders, and harm to replicas' disks at a power loss are gone. | Yes: the spool is gone, and what it held had an unknown outcome. |
| The mutants `signal_waits_for_saving` and `refused_counts_signalled` became tests in `tick_test.cpp`. | Yes, and on the real threads. The simulator's `ARefusedPublishIsInNoSignal` now tests only its own harness. |
| The signaller's tests allow 0.21% of rounding, and 20,000 frames a tick for 6,000. | No, but both follow the design. |
| The simulator dates all its traffic. The mutant `stalled_tick_spread` is gone. | **No.** Counts with no dates meet no simulated fault. A unit test has the rule for a stalled ingress, and `library.py` has one such crowd. |
| `ticks_overlap`, `large_errors_slewed` and `no_anchors` are gone with their code. `long_ticks_unreported` is `stops_unreported`. | Yes. |
| `late_signals` no longer excuses a missed flood. | Stricter. `silent_ingress` still excuses any. |
| `ALongTickIsJudgedByItsRate...` accepted any further cause. | It was weaker without need. Restoring it found a spurious cause, which b61d001 removed. |
| An alert's rate may be 4% over the reference, for 0.01%. Floods must be flagged from 1.04 times the limit, for 1.125. | Looser by the records' rounding, and stricter in what is flagged. |
| A meter that is short of time must take all frames. Two tests use 0.7 of the limit for 0.5. The tests of the ring, the sampler's step and the gatherer's hash are gone. | Yes: those mechanisms are gone. |
| The test of the pool of meters became 66 replicas, of which four are deaf. | Yes. |
| Early bytes may reach six times a snapshot's size. | **No**, but P10's narrow link needs it. It applied for the rest of a run, and now for 10 s after a page. |
| Freshness is not owed while most publishers may hold counts back. `WindowsShrinkWhenNoAggregatorKeepsUp` wants a stale answer. `spray.toml` wants half of the answers fresh. | Looser only as the new P4 demands. The audit of fresh answers is stricter, and so is `kestrel.toml`. |
| The new trial `distance` was narrowed to queues of 80 ms. | It had no predecessor. Longer queues are untested. |
| `TwoFoldersLost` runs three replicas and needs `accept_loss()`. Three tests no longer start from one folder and two empty ones. | Yes. That start now waits, which needs its upgrade step. |
| The model's recovering witness stores only lives, and has the property `unalarmed`. | Stricter. |
| Two tests of the coordinator allow a second unban on another host. | Yes: the host that banned must now unban, and only its absence allows the second. |
| Two tests of sFlow's batches moved to the exporter's clock. The ring's drops are read 100 ms later. A restart's datagrams come 10 ms after the others. | Yes. The last was in nobody's list, and no longer has a restart within one pull. |
| The brokers' tests kill a server, where one dropped its subscribers. The fast socket takes other kinds. A request has at most 64 runs. | Yes. |

A second reader, who also wrote none of the program, reviewed the changes from 78f3e64 to 127f309. This was by reading, and the figures are their authors'.

| change | as strict? |
| --- | --- |
| `NoneWaitsForAnIdlePublisher` bounds the mean of eight seeds at 7.3 ms, where it bounded one. | Yes for its purpose: the fault gives 9.9 ms. But the old seed gives 7.43 ms and would fail, and no single run has a bound now. |
| The lane test wants two switches greeted, and 89 ms between Hellos to one, over 300 ms. It wanted two Hellos in 100 ms. | Yes against too many Hellos. **No** against too few: one Hello to each switch in the first 100 ms, and none after, would pass. |
| The simulator dates Hellos and Welcomes by their arrival. | Yes: the runtime does so too, and the mutant `waits_are_path` covers the use of it. The simulator's date is exact, while the kernel's is on a clock that may step. |
| `LossyRollups` allows 1 s at 3 ms of jitter, and 1.4 s at 10 ms. | It is new, but **looser than P3**, which has no exception for jitter. Two of its three seeds take 1,020 ms, so it passes a known miss. |
| The sFlow backlog with an uptime in whole seconds runs alone. | Its checks are the same, but its conditions are **easier**. Under load it showed a real false alert, against P8. The manual admits that, and it is not fixed. |
| The routers' timed flood runs alone, and CI runs one build's clusters at a time. | The checks are the same, with less incidental load. |
| The shards' test waits for the problem that names a shard, where it wanted it at the first refusal. | **No.** It must still come, but may take tens of seconds. No promise ties it to the first refusal. |
| A tick of 3 s must also give `late_signals` with no sure rate, and `long_ticks`. | Stricter. |
| The test of a stalled ingress also runs with no dates, and has the mutant `long_spreads_count`. | Stricter. It restores part of what was lost above. |
| The fuzzers' recorded frames are written afresh for each run. | Yes: the old ones were of an older wire format. |
