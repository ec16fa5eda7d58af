# An attack must touch no fresh memory

## The problem

In release 0.11.0, `kestrel-carpet` missed up to 32 floods, flagged the carpet in 73 to 242 ms, and converged in up to 7.7 s. [The last profile](carpets.md) had blamed the carpet's own records.

A profile with call chains showed otherwise. As the carpet began, half of all time in the replicas' fast threads was page faults. On a virtual machine, a page that the guest has never touched costs 8 to 17 µs.
Each replica grew by 20 MiB, all 400 in the same second. Threads in real time then filled the machine, and the ordinary ones that would have freed that memory never ran, so it grew further.

| faults in the first 3 s of a carpet, by caller | core-seconds |
| --- | --- |
| Reports that wait for the book of alerts, at 216 bytes for each peak | 7.3 |
| The book itself | 2.8 |
| Decoding, with a new array of another size for each frame | 0.8 |
| The socket's buffers, of which a healthy replica uses one in 32 | 0.6 |
| Held counts on their way out, in an array that grew in small steps | 0.5, and 2.1 in `spray` |

**The slow convergence had the same cause.** First threads that starve lose their rollups. All then need a whole one at once, which overflowed the pool of pages, and took 5 cores of faults for 2 s.
Part of the difference from 0.9.2 was only in the clock, which starts after the drain. Drain and convergence together took 3.0, 4.6 and 3.4 s there, and 7.7, 0.8 and 4.7 s in 0.11.0.
A trace also showed that the pool overflows every 4 s under Kestrel's ordinary load, so the oldest rollup is now folded before that happens.

## What each change gained

These are single runs on 32 cores that ran nothing else, built by clang with the hot files by GCC. The first row had all of its files by clang, and the most untouched memory, so part of the first gain is not the change's.

| `kestrel-carpet`, 7 to 15 s | missed | flag p99, ms | fresh | convergence, ms | a replica's MiB |
| --- | --- | --- | --- | --- | --- |
| 0.11.0 | 3 | 166 | 0.57 | 1,964 | 139 |
| Reports wait as their frames, and are read into one kept report. A replica reads four trains at a time, into touched memory. | 0 | 42 | 0.90 | 583 | 126 |
| The cheaper records and drain below, and an alert's ingresses are ranked only when it is read | 0, 0 | 44, 44 | 0.88, 0.97 | 385, 407 | 135, 128 |

What was left of the flag's time was a queue. The first replica flagged the carpet after 18 ms, and the last after 40, since each read the copies of all three meters before the next got a core.

| four carpets in 6 s | half of the replicas, ms | all, p50 | all, p99 |
| --- | --- | --- | --- |
| Each reads all that it has | 24.8 | 36.5 | 45.2 |
| **It yields after each long train of rises** | 22.0 | 30.0 | 32.5 |
| It yields once, after 14 kB of them | 21.7 | 31.8 | 53.2 |

A replica with a core of its own loses nothing by that. Having each meter send only its third at once was not built, because a slow meter would then delay flags everywhere.

| timed alone, on a busy machine | before | after |
| --- | --- | --- |
| Summing and signalling a tick with 760 flooded keys of two adds each (`tick_benchmark` at second 4) | 71 µs | 58 |
| The same for a healthy tick | 16.9 | 17.5 |
| Taking an entry out of the held table, with 1%, 10% and 40% of its keys held | 29, 15 and 6 ns | 15, 7 and 3 |

The first two tries at the records gained nothing. One passed each key's sums through the stack, and stalled on reading them back. Both still searched for each key's adds, starting from the last key's, so no two keys overlapped.
The sum now notes where each key's adds begin. A key whose traffic fits three bins also takes one record, wherever those lie.

## Attacks on the design

These had 24 replicas on four cores that compilers shared, and lone floods of eight times the limit throughout. The cores were full in all of them. None raised a false flag, had a wrong total, or missed a flood without saying so.

| one run before the change below, and one on the last code | floods | missed | flag p99, ms | a replica's MiB |
| --- | --- | --- | --- | --- |
| 3,000 new prefixes every 200 ms | 102,096 | 75, 0 | 179, 90 | 199, 191 |
| 2,000 new prefixes for 40 ms in every 100 | 140,096 | 774, 0 | 461, 100 | 194, 215 |
| Carpets and a spray under a limit for hosts | 6,096 | 0, **8** | 187, 100 | 154, 157 |
| Carpets and a spray, while a switch, a meter and a witness die | 6,096 | 0, 0 | 29, 27 | 138, 133 |
| Carpets and a spray, with 2% loss and 2 ms of delay and of jitter | 6,096 | 0, 0 | 51, 42 | 121, 123 |
| Carpets under a limit that most ordinary traffic passes | 786 | 0, **1** | 77, 262 | 129, 134 |

The misses in the first two rows were of the carpets' own floods. In a profile, long lists from three meters made a tick up to 90 ms late, once in 750 ms. Each such tick then [left keys out](bugs/4037-carpet-fills-machine-hides-most-floods.md) for 200 ms, which is longer than a pulse.
A late flag is better than none, so keys are now left out only once ticks have been late by 75 ms in all. The last code has other gains too, and the nine misses in bold were not traced.

## At full size

Each is one run on the 32 cores. None missed a flood, raised a false flag or had a wrong total. Misses of a target are in bold.

| | code | flag p99 and worst, ms | fresh | convergence, ms |
| --- | --- | --- | --- | --- |
| `kestrel-carpet`, whole | Last | **46, 377** | **0.86** | 299 |
| `spray`, 20 s with both sprays | Last | 27, 40 | 0.85 | 435 |
| `big-carpet`, 5 s | First change only | 37, 37 | 1 | 330 |
| `kestrel-margins`, 7 s | The same | 29, 32 | 0.998 | 468 |
| `backbone`, 5 s | The same | **47**, 47 | | 535 |
| `kestrel-200` for 6 s on eight cores. It takes 9.4 of ten. All was saved. | The same | 23, 23 | 0.17 | 4,614 |

The late flags of `kestrel-carpet` were at single replicas that stood still during its first carpet. That run had no profile, so [bug 4022](bugs/4022-fast-thread-waits-for-memory.md) is only a guess.

## A healthy cluster said that it was weakened

Under Kestrel's ordinary load, `status` said `cuts` nearly all of the time: [bug 12401](bugs/12401-healthy-load-reported-as-weakened.md).

## Not done

- **An alert still takes about 900 bytes and 10 µs in the book, at every replica.** At 15,000 new floods a second that is more than 24 replicas get from four cores, so their reports stand still, and say `stalled`.
- **A list keeps a flood for five lists,** which is nearly 4 s when they are long. Under pulses, lists are five times the work of the rises.
- **A host that cannot carry its replicas converges slowly.** `kestrel-200` on eight cores took 4.6 s, since every replica had rollups to fetch and fold.
