# The calls that programs make

Four calls were far from what the machine allows. A lone publish took a tick, a million keys had to be split by the caller, a small read could wait behind a long one, and a replica took too few adds.

`calls_benchmark` and `bench/micro/thin_calls.py` time them, and check every total. The figures are from three alternate runs of 0.11.0 and of 0.11.0 with these changes, which included [busy-adders.patch](busy-adders.patch).
**The host was noisy.** Its virtual processors waited 52 to 362 s in each run, and the first pair of runs was the worst. All but the first row ran beside each other, so HTTP, Python and the command shared the disk and the cores with 60 million adds a second.

| median of each run | takes | before | after |
| --- | --- | --- | --- |
| A lone publish in C++, ms | updates | 6.8, 7.6, 6.3 | 1.5, 1.3, 1.3 |
| | sums | 8.9, 8.5, 8.6 | 1.4, 1.4, 1.3 |
| The same over HTTP | updates | 19.2, 6.5, 8.0 | 12.3, 2.8, 2.7 |
| | sums | 20.4, 10.2, 9.0 | 14.0, 2.7, 2.5 |
| Calls in a frame, at 20,000 a second | both | 196 | 192 to 196 |
| A million keys from Python, s | updates | 3.2, 4.2, 2.8 | 2.6, 1.1, 1.3 |
| | sums | 3.6, 4.8, 3.2 | 2.9, 1.4, 1.4 |
| The same by command | updates | 6.1, 5.9, 5.1 | 1.2, 1.2, 1.0 |
| | sums | 6.3, 5.9, 5.4 | 1.4, 1.5, 1.4 |
| The same in C++ | sums | 1.07, 0.25, 0.24 | 0.36, 0.39, 0.39 |
| The worst local read beside long ones, ms | sums | 69, 42, 33 | 22, 14, 4.7 |
| Uneven adds taken of 60 million | updates | 1, 54, 48 | 49, 52, 51 |
| | sums | 1, 51, 50 | 53, 57, 53 |
| Even adds | updates | 11, 31, 25 | 30, 32, 35 |
| | sums | 1, 29, 27 | 21, 35, 37 |
| Cores in 4 s of `kestrel` | | 25.8, 26.5, 24.0 | 26.3, 23.6, 29.1 |
| Its flag p99, ms | | 21, 46, 75 | 88, 60, **740** |

The last run of `kestrel` collapsed, to a fresh share of 0.26. Its processors waited 162 s, against 52 in the run before it, so these runs neither show nor rule out a cost to that load.

## A lone publish

It waited in three places: for the replica's tick, for the 2 ms between a witness's syncs, and under sums for the 1.5 ms in which a switch lets a digest wait for a rollup's pages.

- A call now leaves at once if all earlier ones are saved, and it and the last tick have at most four. Waiting only for the earlier ones would have sent ten times the frames at a busy replica. All replicas together may do this 8,000 times a second.
- Such an update has a flag, and a witness syncs as soon as it can. A witness could instead have shortened its interval at any light load, but then every small cluster would sync up to four times as often for nobody.
- With those two, a publish took 1.8 ms under updates and 3.3 under sums, in one run on a shared machine. A switch now holds a digest only within 13 ms of the last pages, and both then took 1.3 to 1.4.

What is left is two of the switch's batches of 0.5 ms, and a sync. The worst of 100 calls took 2 to 6 ms.

## A million keys

Splitting the read inside the library would break the promise that a publish is read whole, and a witness that answered at one instant would hold up all other readers. So a long read under sums waits for the next rollup, and reads the replica's own memory.
It costs the witnesses nothing. On a healthy cluster it is slower than 62 short reads, since the wait is up to 0.4 s. It need hold only what was given before it began, or short reads of a busy key would starve it.

Most of Python's time went on a JSON object for each key. `/v1/read` gives two lists, and takes its keys in the body, since a URL has no room for scattered ones.
Making the tuples while the dictionary grows took 0.92 s, making them first 0.53, and turning off the garbage collector 0.32. A library should not turn it off for its host.

## Small reads

A long read kept the lock for 10 ms at a time, and one part could decode a whole rollup. It now decodes a segment at a time, and lets a waiting caller in after each step.
While it lasts, the first thread takes in no replies. So a second caller that waits for a witness at the same time can still wait for its end.

## Adds: missed

The limit is a feedback loop. Once a queue overflows, adds go to the adder's table, at about 70 ns each for the caller and 13 more for the fast thread, beside the 9 to 11 that each add costs there anyway.
Three such threads then keep the fast thread full, its ticks grow long, and the queues overflow again. A caller that makes up for lost time never gets out.

| tried | result |
| --- | --- |
| [busy-adders.patch](busy-adders.patch): collect a busy adder between ticks, join a bin's adds to one key in a small table, and thin sprays under updates too | It carried all 60 million in three of four cases in one run, and 30 to 55 in the others. The alternate runs show little beyond their noise, so it is left out. Its parts were not timed alone. |
| Queues four times as long | 39 to 60 million |
| Prefetching the table's lines while collecting, also with `prefetchw` | Its share of the profile stayed the same. |

The first guess, that sorting was the limit, was wrong. The next design to try leaves light keys in the adder's table, and collects only heavy ones at each tick. The adder would have to weigh its adds, and report a cut.
