# The figures of 0.13.0

Release 0.9.2 (3d622909) and a newer commit took turns, three each, beginning with 0.9.2. They were release builds, and ran as root on virtual machines with 32 AMD EPYC cores and no other work.
Each cell lists every run, in order, and misses of a target are in bold. `NAME:SECONDS:CORES` is a shortened or confined run. Stolen seconds are those that the machine's cores waited for its host, summed over the cores.

**Two runs of `box-400` ended with [wrong totals](../bugs/14702-overloaded-takers-end-with-wrong-totals.md), and one of `dense-100` had a [false fresh answer](../bugs/14701-fresh-while-a-switch-stands-still.md).** No run had a false flag, and no run of a newer commit had an unreported miss.
The benchmark now records more of the nodes' reports, so that count cannot be compared with that of 0.12.0.

| commit | what it is |
| --- | --- |
| 2603e077 | It has the program of 0.12.0. There was no time to repeat its runs on the release. |
| 5a250cc1 | It has the release's capture and policing, and lacks the [change for slow takers of sums](../bugs/12103-starved-replicas-stay-behind.md) and a fix for bans and records. |
| fc357ed1 | It is 0.13.0, but for the wire's version number, the first size of a switch's slots and the report of a lack of memory. |
| c3de81f0 | It has those too. |

## The targets

| target | measured | met |
| --- | --- | --- |
| Six attacks miss no flood | `kestrel-carpet` missed 2 of 6,297 in one run. The other 17 runs missed none. | No |
| Each meets its `[expect]` | `swamped` did in three runs and `kestrel-margins` in one. `kestrel-carpet`, `spray`, `big-carpet` and `backbone` never did. | No |
| `kestrel-200` on too few cores misses nothing, and saves 0.85 | On eight cores it missed none, and saved 0.93, 0.99 and 0.89. | Yes |
| Flags are on time within 200 ms of an overload's end | It was not timed by itself. No flag of `swamped` took over 24 ms, during its spray or after it. | There |
| `kestrel` takes 2.5 times the skeleton's cores, and meets its `[expect]` | It took 3.0, 3.3 and 3.2 times, and met them in one run. | No |
| `small` takes 3.5 cores | 3.1, 3.2, 3.3 | Yes |
| `continent`: every flag within 50 ms | The worst took 40, 42 and 43. | Yes |
| `world`: a p99 within 25 ms of light | 17, 207, 22 | In two runs |
| `world`: within 50 ms in a flood's own region | The p99 was 43, 41 and 42. | Yes |
| `world-faults`: no flood missed, and each side flags its own | None was missed, and it met its `[expect]` three times. | Yes |
| All three maps: exact, within 1 s, and the rest of `[expect]` | All were exact. `world` converged in 0.8, 6.2 and 5.4 s, and never met the rest. `continent` missed the age of own totals twice, by 2%. | No |
| 1,200 simulated replicas | It was not repeated. In [an earlier run](../light-keys-on-a-map.md), the switches' load grew faster than their region. | No |
| `init` asks for 18 core servers for `world` | It was not repeated. [Earlier](../planning-regions.md) it asked for 12 to 18. | Then |
| `box-400`: 15.5 million, 0.999 fresh, 24 cores | 4.1, 3.0 and 4.1 million, 0.05 to 0.16 fresh, 32 cores, and wrong totals twice | No |
| `lossy` meets its `[expect]` | It was 0.006 to 0.07 fresh, with no storm of repairs. | No |
| `failover` and `eviction` meet theirs | `failover` did in one run, and `eviction` in three. | In part |
| `dense-100`: its whole load, 0.999 fresh | It carried the load, and was 0.98, 0.97 and 0.98 fresh. | No |
| `box-400` on 16 cores: 0.4 of the deliveries, and no miss | 0.04, 0.08 and 0.06, and no miss | No |
| A lone publish takes 2 ms | The median was 1.2 to 1.6 in C++, and 1.7 to 2.3 over HTTP. | In C++ and C |
| A replica takes 60 million adds a second | 42 to 59.9 with uneven keys, and 36 to 52 with even ones | No |
| The slowest small read beside a merge takes 2 ms | `read` took 1.3 to 1.8. `read_local` took up to 3.6, and up to 12 beside long reads. | In part |
| A million keys take 1.5 s | 1.0 to 1.4 from Python, and 0.9 to 1.1 by command | Yes |
| Capture costs 11% of forwarding | 14.8, 16.3, 15.5 | No |
| A reader takes 10 million packets a second | The medians were 13.5, 13.7 and 12.1. Only one reader was timed. | Yes |
| A flood is held within 50 ms at the p99 | 24, 25, 24 | Yes |
| 0.8 to 1.2 times the limit is delivered | 0.89 to 1.14 from the p1 to the p99, and 0.81 to 1.21 at the extremes | But for the extreme |
| A neighbour loses nothing | None of 221,000 packets in each run | Yes |

## The release, on fc357ed1

Every scenario ran whole. Release 0.9.2 cannot run maps, so the newer program ran `world-faults` at the end of its turns, and `continent` and `world` at the end of its own.

```sh
build/release/skeleton rollup_mbit=70 seconds=3
bench/summary.py build/release/tallycast kestrel kestrel-carpet swamped::6 backbone box-400
bench/summary.py build/release/tallycast continent world world-faults
```

| | 0.9.2 | fc357ed1 |
| --- | --- | --- |
| Stolen seconds, in turns of 379 to 479 s | 32.4, 5.4, 6.6 | 11.4, 18.1, 9.7 |
| The newer skeleton's cores, in each turn | 10.8 with 95% of its load, 7.3, 7.7 | 7.9, 7.5, 7.6 |
| `kestrel`, 762 floods, none missed: met all | **None** | **One** |
| Flag p99, ms | **20.04, 20.3, 20.2** | 19.8, **20.1, 20.1** |
| Worst flag, ms | 22, 22, 23 | 23, 22, 21 |
| Fresh share | **0.9906, 0.9979, 0.9984** | 0.9994, **just under 0.999**, 0.9993 |
| Read p99, ms | **28, 14, 12** | 9.8, **13, 12** |
| Apply p99, ms | **92**, 17, 17 | 13, 16, 19.95 |
| Convergence, ms | 481, 430, 490 | 484, 353, 501 |
| A replica's MiB | 119, 119, 119 | 124, 124, 124 |
| Cores | 24.7, 24.0, 24.3 | 23.5, 24.6, 24.3 |
| `kestrel-carpet`: floods missed, of 6,297 | **1,662, 1,652, 4,690** | **2**, 0, 0 |
| Flag p99, ms | **536, 177, 1,378** | **58, 71, 54** |
| Worst flag that was raised, ms | **743, 748, 1,379** | **607, 425, 629** |
| Fresh share | **0.31, 0.35, 0.38** | **0.66, 0.50, 0.53** |
| Drain, s | **6.5, 2.7, 4.1** | 0, 0, 0 |
| Convergence, s | 0.6, **4.5, 1.6** | 0.5, 0.4, 0.4 |
| Age of own totals, p99, s | 16, 17, 12 | 4.0, 5.3, 8.1 |
| A replica's MiB | **227, 205, 237** | 148, 152, 158 |
| Cores | 31.4, 30.9, 30.9 | 28.5, 29.5, 29.9 |
| `swamped::6`: floods missed, of 245 | **103, 117, 110** | 0, 0, 0 |
| Flag p99, ms | **645, 668, 606** | 22, 23, 22 |
| Worst flag that was raised, ms | **681, 746, 684** | 23, 24, 22 |
| Fresh share | 0.58, 0.61, 0.63 | 0.79, 0.76, 0.78 |
| Drain, s | **5.8, 6.4, 5.7** | 1.0, 1.7, 1.1 |
| A replica's MiB | **384, 402, 385** | 135, 134, 134 |
| `backbone`: floods missed, of 374 | **45, 101, 117** | 0, 0, 0 |
| Flag p99, ms | **733, 727, 719** | **48, 49, 45** |
| Worst flag that was raised, ms | **745, 728, 737** | **59, 66, 51** |
| Acknowledgment p99, ms | **820, 810, 4,210** | **100.3**, 70, 70 |
| Age of own totals, p99, s | **29, 29, 29** | **2.9, 2.05, 2.06** |
| Convergence, s | **3.7, 3.0, 11.7** | **1.2**, 0.5, 0.5 |
| Met its rate of entries | **No, no, no** | **No**, yes, yes |
| Cores | 31.7, 31.9, 32.1 | 29.9, 29.6, 29.6 |
| `box-400`, 245 floods, none missed: wrong totals | 0, 0, 0 | **1.95 million**, 0, **1.98 million** |
| Million deliveries a second, of 16 | **1.3, 1.4, 1.4** | **4.1, 3.0, 4.1** |
| Fresh share | **0.001, 0.001, 0.001** | **0.15, 0.05, 0.16** |
| Flag p99, ms | 22, 19, 19 | 19, 19, 19 |
| Acknowledgment p99, s | **19, 19, 18** | **13, 15, 14** |
| Convergence, s | **5.7, 6.4, 7.0** | **Not seen, 4.1, not seen** |
| Cores | 32, 32, 32 | 32, 32, 32 |

`kestrel` is no slower than in 0.9.2, and no cheaper, and a replica takes 5 MiB more.

To see those wrong totals, c3de81f0 then ran `tallycast bench scenarios/box-400.toml --json` three times by itself, with 30.5, 4.7 and 1.4 s stolen. It carried **1.6, 2.7 and 3.1** million deliveries a second, and was **0.002, 0.03 and 0.07** fresh.
The flag p99 was 26, 19 and 19 ms, with no miss. **The first run never came to rest,** and the others converged after **3.4 and 4.9 s.** No total was judged wrong.

| fc357ed1, with no missed flood and exact totals | `continent` | `world` | `world-faults` |
| --- | --- | --- | --- |
| Runs that met all of `[expect]` | **One** | **None** | Three |
| Floods | 689 | 816 | 766 |
| Flag p99 over light, ms | 18, 19, 18 | 17, **207**, 22 | 97, 97, 97 |
| The worst over light | 21, 27, 27 | **78, 547, 354** | 214, 199, 210 |
| Flag p99 | 39, 39, 39 | 213, 311, 214 | 211, 211, 211 |
| Worst flag | 40, 42, 43 | 223, 661, 548 | 262, 246, 248 |
| Flag p99 in the flood's region | 32, 33, 32 | 43, 41, 42 | 127, 127, 127 |
| Million entries saved a second | 40.0, 40.1, 40.0 | 39.9, 40.1, 40.1 | 19.8, 19.8, 19.8 |
| Age of own totals, p99, s | 1.97, **2.04, 2.05** | **6.0, 25, 20** | 9.0, 8.5, 8.6 |
| Convergence, s | 0.4, 0.5, 0.5 | 0.8, **6.2, 5.4** | 0.7, 0.7, 0.6 |
| Longest catch-up, s | 0.2, 0.2, 0.5 | 1.1, 4.7, 7.0 | 2.1, 1.9, 1.8 |
| Repair ratio | 0.9, 0.9, 1.0 | 25, 21, 73 | 0.2, 0.3, 0.6 |
| A replica's MiB | 123, 123, 125 | 210, 178, 223 | 123, 121, 121 |
| Cores | 28.2, 28.9, 29.1 | 31.4, 31.9, 31.8 | 15.6, 15.0, 14.9 |
| Stolen seconds | 1, 3, 2 | 1, 2, 1 | 2, 1, 1 |

`world` still fills the machine. Its last two runs also missed the bounds on `entries_per_s` and `long_haul_mbit`. It did better than [in 0.12.0](figures-0.12.0.md#maps), but that host was busier, so the gain is not shown to be the code's.

## Capture and policing, on 5a250cc1

These ran three times, with 4.5, 0.9 and 1.0 s stolen. Release 0.9.2 cannot police, and its capture was not timed again. Within each run, no capture, Tallycast and Debian's FastNetMon took three turns each.

```sh
bench/capture/forwarding.py --captures auto fastnetmon --readers auto
bench/police/measure.py
```

| | measured |
| --- | --- |
| Million packets forwarded a second, with no capture | 1.54, 1.53, 1.52 |
| Lost to capture, % | **14.8, 16.3, 15.5** |
| Lost to FastNetMon | 18.4, 19.6, 18.5 |
| Million packets a second that a reader takes: the median | 13.5, 13.7, 12.1 |
| At worst | 8.0, 9.3, 8.8 |
| 100 floods of 2 to 99 times the limit were held after, p50, ms | 20, 20, 20 |
| The p99 | 24, 25, 24 |
| The worst | 32, 181, 25 |
| Delivered over the limit from 50 ms on, spread: p1 to p99 | 0.90 to 1.14, 0.91 to 1.11, 0.89 to 1.11 |
| Its extremes | 0.86 to 1.20, 0.85 to 1.16, 0.81 to 1.19 |
| Moving between ingresses: p1 to p99 | 0.90 to 1.10, 0.90 to 1.12, 0.89 to 1.12 |
| Its extremes | 0.86 to 1.13, 0.87 to **1.21**, 0.85 to 1.17 |
| Packets that the neighbour lost, of 221,000 | 0, 0, 0 |

## Attacks, on 2603e077

This commit has the program of 0.12.0. No run missed a flood, or had a wrong total, a false fresh answer, a false flag or an excused flood.

```sh
build/release/skeleton rollup_mbit=70 seconds=3
bench/summary.py build/release/tallycast small big-carpet kestrel-200 kestrel-200:12:8 kestrel-margins spray
```

| | 0.9.2 | 2603e077 |
| --- | --- | --- |
| Stolen seconds, in turns of 242 to 251 s | 4.3, 6.1, 14.3 | 5.6, 8.7, 24.5 |
| The newer skeleton's cores, in each turn | 8.2, 7.7, 7.5 | 7.4, 7.6, 7.7 |
| `small`, 245 floods: met all of `[expect]` | **None** | Three |
| Cores | **9.1, 9.0, 8.9** | 3.1, 3.2, 3.3 |
| Flag p99, ms | 16.5, 16.3, 16.3 | 16.5, 16.5, 16.6 |
| Fresh share | 0.9999, 0.9999, 1 | 1, 1, 1 |
| Acknowledgment p99, ms | 8.4, 7.9, 7.7 | 20, 20, 20 |
| Convergence, ms | 6, 5, 6 | 188, 186, 172 |
| `big-carpet`, 40,240 floods: met all | **None** | **None** |
| Flag p99, ms | **62, 61, 58** | 49.8, **59, 53** |
| Worst flag, ms | **76, 76, 88** | **76, 139, 77** |
| Cores | 10.8, 10.8, 10.5 | 10.5, 11.4, 10.9 |
| A replica's MiB | 122, 122, 131 | 137, 136, 137 |
| `kestrel-200`, 245 floods: met all | **Two** | Three |
| Flag p99, ms | 18.1, 18.4, 18.1 | 18.1, 19.0, 18.3 |
| Fresh share | 1, **0.9987**, 0.9992 | 1, 1, 1 |
| Cores | 11.9, 12.4, 12.0 | 11.8, 12.5, 12.0 |
| `kestrel-200:12:8`, 142 floods: million saved a second, of 20 | 18.2, 19.8, **16.5** | 18.7, 19.9, 17.8 |
| Flag p99, ms | 80, 398, 229 | 59, 64, 61 |
| Worst flag, ms | 103, 476, 304 | 69, 85, 65 |
| Fresh share | 0.005, 0.003, 0.010 | 0.005, 0.010, 0.003 |
| Convergence, s | 1.0, 2.8, 3.2 | 1.9, 2.1, 4.1 |
| `kestrel-margins`, 1,454 floods: met all | **One** | **One** |
| Flag p99, ms | 31, **42, 37** | 33, 31, **36** |
| Worst flag, ms | 43, **167, 164** | **68**, 39, **67** |
| Fresh share | 0.98, 0.92, 0.90 | 0.97, 0.98, 0.88 |
| Cores | 28.6, 29.1, 29.4 | 28.3, 28.3, 29.3 |
| Stolen seconds | 2, 4, 10 | 4, 1, 20 |
| `spray`, 511 floods: met all | **None** | **None** |
| Flag p99, ms | **55, 39, 41** | **41, 35.03, 51** |
| Worst flag, ms | **88, 71, 79** | **92, 92, 76** |
| Fresh share | 0.78, 0.78, 0.76 | 0.79, 0.76, 0.78 |
| Drain, s | 2.2, 2.2, 1.8 | 1.9, 1.7, 2.4 |
| Cores | 17.6, 18.1, 18.1 | 17.3, 17.6, 17.4 |

The target for an overloaded host speaks of cores that carry 160 of `kestrel-200`'s replicas. Eight stand for those, since it takes 12 when it has all 32, and [9.4 when it has ten](../fresh-memory.md). Their exact capacity was not measured.
`small` is cheaper because its replicas now take sums, and it pays with later acknowledgments and convergence. The worst flags of `spray` and `big-carpet` are no better than in 0.9.2.

## Takers of updates, on 2603e077

No run missed a flood, or had a wrong total or a false flag. **The first `dense-100` of 2603e077 had one false fresh answer.**

```sh
bench/summary.py build/release/tallycast eviction failover:13 dense-100:6 lossy:6 box-400:6:16
```

| | 0.9.2 | 2603e077 |
| --- | --- | --- |
| Stolen seconds, in turns of 168 to 200 s | 20.3, 4.7, 7.6 | 65.1, 2.7, 13.5 |
| `eviction`: met all | Three | Three |
| Floods excused, of 374 | 16, 15, 15 | 16, 16, 16 |
| Flag p99, ms | 16.2, 16.2, 16.2 | 16.0, 16.1, 16.0 |
| Fresh share | 0.974, 0.975, 0.975 | 0.974, 0.974, 0.974 |
| Cores | 5.6, 5.3, 5.3 | 4.2, 4.1, 4.2 |
| `failover:13`, 154 floods: met all | **None** | **One** |
| Fresh share | **0.65, 0.73, 0.71** | **0.984**, 0.992, **0.989** |
| Flag p99, ms | 23, 19, 21 | 25, 19, 20 |
| Catch-up, s | 0.98, **1.04, 1.28** | 0.49, 0.53, 0.57 |
| Cores | 29.7, 29.7, 30.0 | 20.5, 19.8, 21.2 |
| `dense-100:6`, 64 floods: million saved a second, of 10 | **7.2, 6.9, 6.7** | 9.9, 10.0, 10.0 |
| Fresh share | **0.19, 0.15, 0.11** | **0.91, 0.97, 0.96** |
| Apply p99, ms | **4,027, 4,885, 4,976** | **48, 33, 38** |
| Flag p99, ms | 18, 18, 18 | 23, 18, 20 |
| Cores | 31.4, 31.6, 31.7 | 24.3, 22.4, 24.9 |
| Stolen seconds | 1, 1, 0 | 22, 1, 7 |
| `lossy:6`, 64 floods: million saved a second, of 1.44 | **1.04, 1.08, 1.01** | **1.11, 1.24, 1.20** |
| Fresh share | **0.004, 0.005, 0.005** | **0.006, 0.07, 0.05** |
| Flag p99, ms | **460, 184, 228** | **36**, 26, 27 |
| Repair ratio | 0.51, 0.55, 0.50 | 0.53, 0.71, 0.64 |
| Cores | 32, 32, 32 | 30, 31, 31 |
| `box-400:6:16`, 64 floods: million deliveries a second, of 16 | **0.24, 0.95, 0.91** | **0.68, 1.23, 0.89** |
| Flag p99, ms | **154**, 20, 20 | 21, 21, 20 |
| Drain, s | Never, 13, 13 | 14, 7, 11 |
| Convergence, s | **Never, 3.5, 2.1** | **5.8, 2.5, 2.2** |

`eviction` kills both switches at once, and the judge excuses the floods of that time. `lossy` fills the machine, and is too short here for its count of lost datagrams. On half of the cores `box-400` still collapses.

To find the false answer again, 5a250cc1 ran `dense-100` whole three times, and three times for 6 s while one of the switches' sending threads was stopped for 40 ms, about 26 times a run. None had one, or missed a flood.

| 5a250cc1 | whole | with stops |
| --- | --- | --- |
| Million saved a second, of 10 | 10.0, 10.0, 10.0 | 9.9, 10.0, 10.0 |
| Fresh share | **0.982, 0.967, 0.982** | 0.93, 0.95, 0.94 |
| Apply p99, ms | **29, 38, 29** | 142, 38, 42 |
| Flag p99, ms | 18, 19, 18 | 17, 18, 18 |
| Cores | 21.0, 21.5, 20.7 | 21.2, 21.3, 21.8 |
| Stolen seconds | 2, 3, 1 | 0, 1, 1 |

## Calls, on 2603e077

These ran after the scenarios above, one at a time. Release 0.9.2 has no `calls_benchmark`, and `thin_calls.py` stopped there at a call that it lacks, so they have no older figures beside them.

```sh
python3 bench/micro/thin_calls.py build/release/tallycast
build/release/calls_benchmark publish add beside
```

| | a taker of updates | a taker of sums |
| --- | --- | --- |
| A lone publish in C++, median ms | 1.34, 1.62, 1.40 | 1.39, 1.16, 1.32 |
| The worst of 100 | 4.7, 6.6, 3.8 | 5.5, 3.0, 5.9 |
| In C, median | 1.49, 1.73, 1.40 | 1.40, 1.32, 1.37 |
| Over HTTP | **2.33**, 1.89, **2.17** | 1.80, 1.79, 1.73 |
| From Python | **2.25**, 1.88, **2.28** | 1.79, 1.98, 1.98 |
| By command, with its start | 19, 16, 17 | 12, 13, 14 |
| Million adds a second taken of 60, uneven keys | **54, 42, 48** | 59.9, **58, 56** |
| Even keys | **52, 45, 39** | **47, 52, 36** |
| Unpaced, uneven keys | 71, 54, 49 | 70, 71, 50 |
| Unpaced, even keys | 49, 37, 41 | 50, 55, 32 |
| The slowest `read` of one key beside merging, ms | 1.6, 1.8, 1.4 | 1.3, 1.3, 1.3 |
| The slowest `read_local` | **3.6, 2.3, 2.8** | 0.2, 0.4, 0.2 |
| The slowest `read` beside long reads too | **7.6, 5.0, 6.9** | **4.0, 4.6, 4.6** |
| The slowest `read_local` there | **5.1, 3.9, 5.1** | **11.9, 2.5, 8.4** |
| A million keys from Python, s | 1.21, 1.04, 1.05 | 1.24, 1.25, 1.39 |
| By command | 0.88, 0.88, 0.90 | 1.05, 0.99, 1.08 |

## Valkey, on 2603e077

Valkey is 9.1.0. These ran at the end of each turn of 0.9.2 above, with the newer programs. Each has Kestrel's load for 10 s, with no reads and no fault. All carried 40 million entries a second, with no missed flood, false flag or wrong total.

```sh
bench/peers/compare.py --valkey valkey-server --conditions steady --seconds 10 --repeats 1 --systems tallycast valkey-twice valkey-fsync
```

| | flag p99, ms | cores | acknowledgment p99, ms |
| --- | --- | --- | --- |
| Tallycast, whose replicas take only rates | 18.8, 18.8, 18.7 | 16.3, 15.9, 16.3 | 20, 20, 20 |
| Valkey, each tick sent twice | 40, 24, 37 | 13.3, 12.8, 13.9 | It saves nothing. |
| The same, with `fsync` | 55, 27, 57 | 18.2, 17.8, 18.5 | 40, 20, 430 |

## Not measured

There was no time for the other scenarios that the manual showed [for 0.9.0](figures-0.9.0.md): `choked`, `outage`, `narrow-uplinks`, `heavy-loss`, `held-back`, `quiet-400`, `double-kestrel`, `quad-kestrel`, `wide-keys`, `thousand-box`, `kestrel-fleet` and the three of a lost site.
Nor were JetStream, routes or TLS timed. The manual no longer gives their figures.
