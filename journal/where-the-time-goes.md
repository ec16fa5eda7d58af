# Where the time goes

This is `kestrel` on d2a5bc90, just before release 0.10.0. The largest size used is 400 replicas as processes on one machine with 32 AMD EPYC cores, over loopback.
The times are from [three whole runs](runs/figures-0.10.0.md), in order, with 762 floods each.

| what | measured | limit or note |
| --- | --- | --- |
| **From a flood's first packet to its flag, ms** | **Typical; slowest 1%** | |
| At the first subscriber | 16.09, 16.11, 16.09; 16.97, 17.01, 16.90 | The window and the tick take 15. |
| At half of them | 17.05, 17.07, 17.07; 17.89, 17.90, 17.90 | |
| At 90% | 18.00, 18.01, 17.99; 19.26, 19.11, 19.19 | |
| At the last | 18.54, 18.56, 18.52; 19.96, 20.02, 20.16 | **The limit is 17.** The typical flag takes 1.09 times that, and the p99 1.17 to 1.19 times. |
| The tail, from 90% to the last | 0.54, 0.55, 0.53; 0.70, 0.91, 0.97 | These are differences of the two rows above. |
| **From a tick until it is saved, ms** | 20.1, 20.1, 20.1; 21.0, 30.2, 30.1 | No limit was counted. |
| **A thread's time, %** | **Own code; kernel; waiting for a core; on disk** | **Cores that the kind took** |
| Replicas' fast threads (400) | 1.3; 1.7; 2.5; not sampled | 12.0 |
| Replicas' first threads (400) | 0.5; 0.2; 9.5; not sampled | 2.9 |
| Replicas' other threads (1,200) | 0.06; 0.08; 2.6; not sampled | 1.7 |
| Aggregators' fast threads (3) | 81.3; 7.0; 0.4; not sampled | 2.7 |
| Aggregators' meter threads (9) | 0.9; 0.2; 0.1; not sampled | 0.1 |
| Switches' first threads (2) | 12.8; 43.5; 0.3; not sampled | 1.1 |
| Switches' senders (18) | 0.5; 12.5; 0.3; not sampled | 2.3 |
| Witnesses' first threads (3) | 36.0; 13.1; 4.4; 0 | 1.5 |
| Witnesses' threads for sums (3) | 36.1; 12.6; 3.4; 0 | 1.5 |
| Witnesses' disk threads (6) | 4.5; 4.5; 3.2; 15.9 | 0.5 |

## How it was counted

The floods that must be flagged run at twice the threshold, through all 400 ingresses. Such a flood needs 10 ms to bring a 20 ms window to the threshold. The ingresses report every 10 ms and out of step,
so the reports are on average 5 ms behind. That makes 15 ms, and the hops are allowed 2 more. Those 2 are an estimate and no hard floor: the first subscriber has its flag after about 1.1.

The threads' rows are from one other run, of 22 s and with no fault. A script took `stat` and `schedstat` of every thread in `/proc` over 12 s of its traffic, and looked about every 7 ms for witnesses' threads in uninterruptible sleep, which counts as disk.
Each figure is the mean over the threads of its kind, and for the rest of its time a thread slept. The kernel's share should be mostly sending and receiving, but it was not split.
That run had a busier host and was slower than the three, with a flag p99 of 25.5 ms, so its waits are probably longer than theirs.

## Why the last were last

Of the typical 18.5 ms, 15 are spent waiting for the evidence, 1.1 on the way to the first subscriber, and 2.4 between the first and the last. That spread grows about evenly, and the tail is only half a millisecond of it.

- No single replica is slow. In the three runs, 229, 226 and 225 different subscribers were last at some time, and none for more than 17 floods.
- The last are not drawn evenly either, which would give about 340 different ones. Those most often last were replicas 368, 370 and 388. Of the six slowest flags of each run, 16 in 18 were at replicas numbered 310 or higher.
- The fault explains little. Only 2 of those 18 floods began while the switch was down.
- A replica's fast thread waited for a core almost as long as it ran, which was about 0.3 ms in each tick.

This fits subscribers being told in the order of their numbers and then sharing 32 cores, so that the last wait for the others. No experiment has tested that.

The flag is within twice its limit, and most of what remains is the window and the tick. The hard cases are elsewhere: [`swamped`, `continent` and `world`](runs/figures-0.10.0.md#overload-and-distance) fill their cores, and miss floods or flag them late.

## Not measured

- Separate machines, a real network, and more than 400 replicas were not tried.
- The threads' shares cover all of the time, and not only that from a flood's start until 90% had flagged it.
- No flag or acknowledgment was timed hop by hop, and what sleeping threads waited for was not recorded.
- No profile shows what keeps the aggregators' fast threads 88% busy. They are the busiest threads on average, though the switches' mean may hide a busier one.
