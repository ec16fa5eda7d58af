# The slowest flags at 400 replicas

## The problem

After [cold-caches.md](cold-caches.md), `box-400` had a median flag of 18.8 ms and a p99 of 24.4 and 26.1, against 25. The p99 is
the third slowest of 245 floods, each at the slowest of 400 replicas. So it shows the worst stall of any core, and saving CPU
hardly moved it. We had seen replicas wait in one core's queue while other cores idled, and had not found out why.

## What held them up

We recorded every context switch and wake-up for 6 s, and listed what ran on a core during each long wait.

| the wait | behind | how often |
| --- | --- | --- |
| 5 to 9 ms | A kernel thread that samples memory | Twice a second |
| 24 ms | An unrelated script | Once |
| 8 to 26 ms | Nothing: the host had taken the virtual core away | About once a second |

The first two ran at the usual priority, and the waiting replica at a higher one. The cause was Linux's autogroups. All processes
of a session share the weight of one task, spread over their cores, and niceness counts only among them. On each of 32 cores our
400 replicas together had a thirty-second of a kernel thread's weight. Services under systemd have the same fault, with control groups.

A second recording showed `khugepaged` taking over 20 ms twice in 15 s. We had asked for huge pages on ranges that were not whole
pages, so we now round them.

## Options

Single runs of 12 s, with 141 floods. The sixth slowest flag is steadier than the p99.

| | flag p99, ms | sixth slowest | apply p99 | cores in all |
| --- | --- | --- | --- | --- |
| As it was | 25.6 | 21.7 | 5.19 | 22.8 |
| Time slices of 0.4 to 1 ms (`sched_setattr`) | 27.5 | 24.1 | 5.07 | 22.8 |
| Of 0.1 to 0.4 ms | 31.2 | 28.9 | 5.37 | 23.3 |
| A session for each node, each with its own niceness | 21.0 | 20.3 | 5.07 | 22.8 |
| One session for all nodes, at niceness −20 | 22.3 | 19.9 | 4.82 | 22.1 |
| The same, with the shorter slices | 23.3 | 20.1 | 4.85 | 22.4 |

We took one session for all, weighed as two tasks a core, and only when the nodes outnumber the cores. The brokers' benchmark does
the same. This changes how the benchmark is run and not the nodes, so the systemd units got a `CPUWeight` for the same effect.
Nothing helps against the host taking a core away.

Two full runs just after the change had a flag p99 of 20.9 and 20.4 ms and an apply p99 of 4.76 and 4.86, on 22 cores. Ninety minutes
later the final build missed in six runs of six, on 24 to 27 cores. That was the host: run alternately with it for 5 s, the earlier
binary took 28.1 and 26.8 cores, and the final one 27.7 and 26.6. So the margin is about a tenth of the machine's speed.
A switch that lengthens its batch when its subscribers fall behind might keep the flag in time there, and has not been tried.

## Staggered ports

After each batch all 400 replicas wake within 1.1 ms and queue for a core. We expected to save about 1 ms by stamping in slices
and serving a part of the ports after each, so that every port still gets one batch in 2.5 ms. It is built in 3949c06. Runs of 5 or 6 s:

| groups of ports | batch, ms | apply p50 | apply p99 | switch cores | cores in all |
| --- | --- | --- | --- | --- | --- |
| 1 | 2.5 | 2.65 | 4.88 | 4.0 | 22.2 |
| 2 | 2.5 | 2.47 | 4.84 | 4.9 | 25.1 |
| 4 | 2.5 | 3.32 | 16.3 | 5.5 | 24.7 |
| 2 | 3.2 | 2.83 | 5.08 | 4.2 | 23.3 |
| 3 | 3.3 | 2.99 | 13.7 | 4.9 | 24.6 |

We had taken the frames for much the same size. They run from 260 to 1,455 bytes, and can be sorted only before they are stamped,
so each slice needs its own trains. The sending threads also wake once for each slice. It was reverted.

## Cutting a batch into trains

That work showed that the greedy cut spent its whole allowance of padding in every train, even where that saved no train. The
cheapest cut takes a short dynamic program.

| | trains for a port and batch | Mbit/s | apply p99 | switch cores | cores in all |
| --- | --- | --- | --- | --- | --- |
| Greedy | 3.0 | 219 | 4.66 | 3.50 | 21.0 |
| Cheapest | 3.0 | 206 | 4.48 | 3.40 | 20.5 |
| Cheapest, four times the allowance, batches of 2.1 ms | 2.0 | 272 | 4.41 | 3.79 | 23.9 |
| Cheapest, up to 128 datagrams in a train | 2.0 | 239 | 4.71 | 3.14 | 21.2 |

The second row is kept. Only its bytes are surely better, since the other differences are within the noise of single runs. The last
needs a newer kernel than the rest of the program does.

The change moved one storm test's timing, and the test failed. That was a real fault, in 8 of 120 starting moments: a stream with a
second hole waited another 100 ms for the neighbour that had just broken its promise. After the fix, none did.
