# The figures of 0.12.0

Release 0.9.2 (3d622909) and ef7ffcd5, whose program is that of 0.12.0, took turns, beginning with 0.9.2. They were release builds, and ran as root on a virtual machine with 32 AMD EPYC cores and no other work.
**Its host was busy, and more so in the turns of 0.12.0,** except in the [last section](#on-a-quiet-host). Each cell lists every run, in order, and misses of a target are in bold. No run of 0.12.0 had a wrong total, a false fresh answer, a false flag or an excused flood.

```sh
bench/summary.py build/release/tallycast kestrel:20 kestrel-carpet:10 box-400:6   # both releases
bench/summary.py build/release/tallycast world continent world-faults            # then 0.12.0 alone, whole
```

| Each whole turn | 0.9.2 | 0.12.0 |
| --- | --- | --- |
| Seconds | 113, 100, 97 | 348, 360, 387 |
| Seconds that the machine's cores waited for its host | 230, 52, 52 | 233, 609, 339 |

It is not known in which scenarios those waits fell.

## Maps

| | `world` | `continent` | `world-faults` |
| --- | --- | --- | --- |
| Runs that met all of `[expect]` | **None** | **Two** | Three |
| Floods missed | **7**, 0, **5** of 816 | 0, 0, 0 of 689 | 0, 0, 0 of 766 |
| Of those, unreported | 0 | | |
| Flag p99 over light, ms | **385**, 16, **384** | 18, 18, **27** | 97, 98, 97 |
| The worst over light | **572, 54, 585** | 21, 22, 46 | 202, 207, 197 |
| Flag p99 and worst, ms | 500 and 722, 213 and 214, 510 and 679 | 39 and 41, 38 and 42, 45 and **64** | 223 and 249, 218 and 258, 213 and 241 |
| Flag p99 in the flood's region | **373**, 41, **207** | 31, 32, 38 | 127, 129, 127 |
| Million entries saved a second | 36.0, 40.0, 30.0 | 40.0, 40.0, 40.0 | 19.7, 19.8, 19.8 |
| Age of own totals, p99, s | **41, 34, 39** | 2.0, 2.0, **32** | 8.6, 8.9, 9.6 |
| Convergence, s | **12.8, 5.6, 9.3** | 0.5, 0.5, **5.6** | 0.6, 0.7, 0.6 |
| Longest catch-up, s | 10.4, 0.7, 6.2 | 0.2, 0.2, 12.3 | 2.2, 2.1, 1.9 |
| Cores | 30.7, 31.7, 31.4 | 27.5, 28.6, 31.6 | 17.0, 17.7, 17.6 |

`world` still fills this machine. Some replicas' own totals then stay behind for nearly the whole run, which is bug [12103](../bugs/12103-starved-replicas-stay-behind.md). On a machine where it took 28 cores, [shortened runs](../world-at-full-load.md) met its bounds.

## One region

| `kestrel`, 20 s | 0.9.2 | 0.12.0 |
| --- | --- | --- |
| Floods missed, of 245 | **All**, 0, 0 | 0, **all**, 0 |
| Of those, unreported | Not counted | **176** |
| Flag p99, ms | None, **22.5, 20.3** | **20.4**, none, **45.4** |
| Fresh share | **0.19, 0.9955, 0.9987** | **0.9951, 0.14, 0.78** |
| Million entries saved a second | 33.1, 40.1, 40.1 | 40.1, 12.9, 39.7 |
| A replica's MiB | **275**, 115, 116 | 120, **211**, 120 |
| Cores | 30.4, 25.3, 25.1 | 25.0, 26.3, 28.7 |

Each release went blind once, in its most disturbed turn. That of 0.12.0 is bug [12003](../bugs/12003-kestrel-blind-on-a-disturbed-host.md).

| `kestrel-carpet`, 10 s | 0.9.2 | 0.12.0 |
| --- | --- | --- |
| Floods missed, of 3,116 | **1,573, 1,581, 21** | 0, 0, **7**, all reported |
| Flag p99, ms | **236, 246, 237** | **72, 44, 93** |
| Worst flag that was raised, ms | **736, 536, 700** | **395, 257, 740** |
| Fresh share | **0.41, 0.23, 0.54** | **0.57, 0.50, 0.30** |
| Drain, s | **3.0, 9.4, 3.4** | 0, 0, 0.5 |
| Convergence, s | **2.8, 1.3**, 0.7 | **1.7, 4.1, 5.3** |
| A replica's MiB | **203, 244, 169** | 124, 127, 125 |

Convergence is counted from the last publish, which 0.9.2 makes seconds later, as it drains.

| `box-400`, 6 s | 0.9.2 | 0.12.0 |
| --- | --- | --- |
| Million deliveries a second, of 16 | **2.0, 1.8, 1.7** | **6.0, 3.7, 3.1** |
| Fresh share | **0.003, 0.003, 0.002** | **0.15, 0.07, 0.02** |
| Floods missed, of 64 | 0, 0, 0 | 0, 0, 0 |
| Flag p99, ms | 19, 19, 21 | 18, 45, 26 |
| Convergence, s | 0.2, 0.2, 0.4 | **1.03**, 0.6, **2.5** |

Both fill the machine. Single runs on [another](../takers-steady-path.md) carried 8.8 and 11.7 million.

## On a quiet host

The same two commits took turns on another machine of that kind, whose cores waited only 1.5 to 6.2 s in each turn of 65 to 79 s. These runs end before the scenarios' faults.

```sh
bench/summary.py build/release/tallycast kestrel:10 backbone:5 swamped:8:6
```

| | 0.9.2 | 0.12.0 |
| --- | --- | --- |
| `kestrel`: floods missed, of 116 | 0, 0, 0 | 0, 0, 0 |
| Flag p99, ms | **20.8, 20.1, 20.9** | 19.6, 19.7, **21.1** |
| Fresh share | **0.9986, 0.9951, 0.9898** | **0.9985**, 0.9994, **0.9930** |
| Read p99, ms | **15, 30, 38** | **16, 11, 31** |
| A replica's MiB | 114, 114, 114 | 119, 118, 119 |
| Cores | 24.3, 24.5, 26.1 | 24.7, 24.4, 26.7 |
| `backbone`: floods missed, of 51 | **3, 4, 5** | 0, 0, 0 |
| Flag p99, ms | **711, 672, 688** | 42.9, 41.5, **47.8** |
| Convergence, s | **Never, 5.6, 6.6** | 0.5, 0.6, **1.02** |
| Cores | 31.4, 31.5, 31.8 | 29.4, 29.3, 30.7 |
| `swamped`: floods missed, of 90 | **45, 45, 50** | 0, 0, 0 |
| Flag p99, ms | **308, 240, 265** | 22, 24, 30 |
| Drain, s | **4.9, 4.6, 8.1** | 1.2, 1.4, 0.9 |
| A replica's MiB | **388, 382, 397** | 131, 122, 122 |

`kestrel` is no slower, and no cheaper. The first `backbone` of 0.9.2 ended with 2 million wrong totals, which is one replica's worth, and fits a replica that [never caught up](../bugs/12103-starved-replicas-stay-behind.md).

`spray`, `big-carpet`, `kestrel-margins`, `kestrel-200`, `small` and the skeleton were not timed alternately.
