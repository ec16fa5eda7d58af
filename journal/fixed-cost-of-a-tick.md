# The fixed cost of a replica's tick

**Problem.** Four hundred replicas took 19.7 cores, the largest gap to the roofline. One with ten entries in each tick still took 230 to 290 µs for it, where the skeleton takes 54 to 72.
A profile of 150 such replicas gave the fast thread 152 µs: 27 to send 3.4 messages, 25 to sleep and wake, 13 to receive, and 81 in user code, where no function had more than 4.
The first thread had 39 µs, and the benchmark's reads 65, at 0.49 reads a tick.

The plan was one real-time thread that owns both lanes, with one send and one receive in each tick. We tried its steps one at a time, and most of them gain nothing.

## How it was measured

The machine was shared with builds and tests, and the same binary varied by a quarter between runs. So the replicas of one run were dealt among several builds, as in
[cold-caches](cold-caches.md), and each thread's time was read from the kernel. With 22 to 75 replicas for each build, the standard error is 1 to 3 µs. Each figure is from one run of 3.5 s on 16 cores.
*Quiet* is `quiet-400` with 150 replicas. *Busy* is `kestrel` with 90 replicas of equal load and no fault. Only the last row's build had link-time optimisation. What the switches save is not counted.

| change | load | µs a tick, before and after | kept |
| --- | --- | --- | --- |
| The fast thread takes the first one's light turns | Busy | 357 to 346, and 361 to 350 with one topic. The first thread gets a core 0.07 times a tick, where it was 0.45. | yes |
| | Quiet | 255.5 to 254.2 with a limit of three segments, which left over half of the turns to the first thread. 229 to 225 with no limit. | |
| That, and dozing while a switch is dead | Quiet, with a switch dead | 312 to 279. The fast thread gets a core 1.43 times a tick, where it was 2.02. | yes |
| Updates padded into one train, by at most a sixteenth | Busy | 346 to 343, and 350 to 347 with one topic | yes |
| The same with any padding | Busy | 346 to 342, for about 30% more bytes on the uplink (est.) | no |
| `epoll_pwait2` for `ppoll`, with an eventfd that is never read | Quiet | 291 to 295 | no |
| The heap in one arena of huge pages | Quiet | 291 to 290 | no |
| The program's code in huge pages | Quiet | 291 to 291 | no |
| Prefetching the 700 lines of the heap around those that a tick writes | Quiet, in a run that overloaded | 147 to 143 in the fast thread. The 120 written lines alone gave 146.5. | no |
| The C++ runtime and the cipher linked statically | Quiet | 254 to 252 | no |
| A program that is not position-independent | Quiet | No gain that we could see | no |
| No address randomisation at all | Quiet | 229 to 218. It would help only replicas that share a host, and weaken them all. | no |
| Link-time optimisation, which releases have | Quiet | 255.5 to 250.7 | |

## The choice

**Light turns.** [one-wake-up](one-wake-up.md) left rollups to the first thread, for fear of bursts in real time. Now, at every fourth tick, and after the signal and the updates have left, the fast thread takes in
one batch of pages and polls the whole machine. It wakes the first thread instead if a rollup is to be adopted, more than four segments may be due, an observer wants rates, or the batch was full. So no
observer gets a new call in real time, and the turn is bounded. While this goes on, the first thread has no timer but its longest wait of 500 ms, after which it notices a fast thread that is stuck.
The cost is that a rise may wait for such a turn. Flag p99 was 16.6 to 18.8 ms in the busy runs, with both builds in each.

More work in real time might starve the services, so we also ran all of `kestrel-200` on 16 cores for 7 s, in turn with and without. The publishers still had their windows, and every run overloaded.

| light turns | million entries saved a second | fresh | a replica's cores | flag p99, ms |
| --- | --- | --- | --- | --- |
| With | 18.1 and 18.5 | 0.69 and 0.77 | 0.036 and 0.034 | 62, for no traced reason, and 18.9 |
| Without | 11.3 and 8.9 | 0.05 and 0.00 | 0.041 and 0.038 | 25.9 and 18.3 |

Any address can send to the sockets for rollups and replies. So a stranger can now cost the fast thread something, but only one batch from each in 40 ms.

**Dozing with a dead switch.** A replica stayed awake for every list and spare copy while one of its switches was silent, just when the other had all the work. No promise rested on that, since any two aggregators
wake it through either switch. Only loss keeps it awake now.

## Wrong guesses

- **That wake-ups and cold pages are the cost.** A tick touches about 280 pages, 175 of them code. But neither huge pages nor prefetching helped, and a wake-up that is saved gains 20 to 30 µs, since its work only moves.
  That addresses matter suggests the branch predictor. The machine has no performance counters to confirm it.
- **That `ppoll` costs 18 µs a tick,** as the profile said. Whatever runs first after a wake-up gets that blame, and `epoll` inherited it.

## Not done

- **One socket for all that can wait.** It would save one empty receive, 2 to 3 µs (est.). But the first thread reads that socket whenever it does not doze, and could then hold a spare copy of a rise.
- **The signal in the updates' train.** It would save one message of about 8 µs. That copy would lose its priority, and share the socket that updates can overflow.
- **Fewer waking copies of a rise.** Four is the least that survives the death of any aggregator and any switch at once. The fifth is the last repeat, which a tick's wait would put past 50 ms.
- **One topic where nobody takes updates.** `kestrel` has two, so a tick is four frames in two trains, where three frames in one would do. That is a fifth fewer updates at every switch and witness (est.),
  but a publisher should not depend on who subscribes.
- **One owner.** `stand_in`, `receive_as_guest` and the recursive mutexes remain. Together they cost about 2 µs by the profile, so removing them is a matter of clarity.
