# The figures of 0.13.0

Release 0.9.2 (3d622909) and a newer commit took turns, three each, beginning with 0.9.2. They were release builds, and ran as root on virtual machines with 32 AMD EPYC cores and no other work.
Each cell lists every run, in order, and misses of a target are in bold. `NAME:SECONDS:CORES` is a shortened or confined run. Stolen seconds are those that the machine's cores waited for its host, summed over the cores.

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
