# One wake-up a tick

**Problem.** A replica with almost nothing to count took 340 µs of CPU a tick on a slow machine, where the skeleton takes 54. A profile of `quiet-400` has no large
function. Scheduling is a fifth of it, and the rest is spread over whatever runs first after a wake-up: the return from `ppoll`, the first `malloc` and the first
reading of the clock each take 2 to 10 µs. Four hundred processes on 32 cores find every cache and every page table cold. So the count of wake-ups is what matters.
Moving the tick to the fast thread had added one: 5.9 a tick, against 2.8 in 0.4.0.

| wake-up | what is done about it |
| --- | --- |
| The first thread, to publish the tick | If that thread is asleep, the fast thread takes its lock without waiting, reads the echoes and receipts, and publishes. It does not if counts are held back, a caller waits, the tick has over 16,384 keys, or an observer is not prompt. |
| The first thread, for rollups | They have a socket of their own, which it reads every 40 ms. Folding them in real time would have put 400 bursts before every tick. |
| The first thread, to hand a reply to its reader | Replies have a socket, on which one reader at a time waits. |
| Hellos and Welcomes | They ride on ticks. |
| Reports for observers that ignore them | They are no longer copied. |
| Rises | See [few-copies.md](few-copies.md). |

`Observer::is_prompt` is off by default because an observer of 0.4.0 may block, or count on one thread. The program has no observers, and so always gains.

The design with two wake-ups is commit d477090, where two variables of the environment turn the first and third rows off. [figures-0.5.0.md](runs/figures-0.5.0.md)
has what each gains by itself.

## What failed

- **The first measurement showed no gain at all:** 20.9, 21.7 and 21.7 cores without the first row, and 22.0, 21.5 and 21.7 with it. One of the benchmark's two observers
  was not prompt, so the fast thread had never stood in. The count of wake-ups, 3.0 on both sides, gave that away. We had seen 3.7 on a busy machine earlier and blamed the monitor.
  In the same runs, turning off the third row gave 24.7, 22.1 and 23.9 cores.
- **Huge pages for the heap,** by glibc's tunables with one arena: 21.0, 21.8 and 21.7 cores against 22.0, 21.5 and 21.7. No gain, so the misses are not those of the heap's page tables.
- **All timers of the link riding on ticks** took a publisher 60 ms to replace a dead leaf, where its test allows 55. A replica now stays awake while it suspects one.

## Not tried

`epoll` would save the replica about 0.3 core in all, by the profile, but would make every sender to a switch take its lock. A statically linked program would touch
fewer page tables: it maps 50 libraries now, and each first touch of one costs about 2 µs. That is the next thing that we would try.
