# The steady path of a replica that takes updates

## The problem

`box-400` asks for 16 million deliveries a second, and release 0.11.0 carried 2.1 to 2.2. A taker's first thread spent 1,200 to 1,400 µs on a tick of 400 deliveries.
On 32 cores, each of 400 replicas has 800 µs for everything, its share of the switches and witnesses included.

Unless it says otherwise, each figure here is from one profiled run of a clang build, on a shared machine with 32 EPYC cores whose other work was frozen. Its speed differed by a third between runs, so compare functions within a run.

## What each change gained

These are µs in a taker's tick, by the functions that each change touches.

| change | before | after | why |
| --- | --- | --- | --- |
| Two timed turns in a tick, trunks, and only each witness's last receipt | 1,430 to 1,470 for the replica | 1,020 | Waking with cold caches was the largest cost. These three were not timed apart. |
| Saved updates are summed in the order of the ring | 90 | 30 to 35 | Each sum walked back through its stream's slots, and then waited for the frame. Now one cursor goes forward, and fetches ahead. |
| Receipts keep their memory, and streams share a huge page | 55 | 30 | A node wakes with nothing in the TLB. |
| No flag around each call of an observer | 5.5 | 1.8 | A taker's fast thread calls none. |
| The queue's loop takes two halves of a block in turn | 68 | 37 to 43 | Neighbouring keys share a part, so each waited for the other's store. |
| Adding a part fetches 128 items ahead | 65 | 44 to 60 | By itself, 2.6 ns an entry fell to 1.6. |
| One copy of a train for a sender's ports | 79 | 59 | This is sending and receiving four trains, by themselves. In a backlog, clearing fresh pages had taken the switch 86 to 117, and now takes 21. |
| Large trains are received into one buffer | 59 | 53 | The kernel copies a train past the caches, unless they hold its place already. |
| Filling trunks in each sender's order | 160 datagrams a tick | 146 | A batch now seldom needs a second train. No update of a tick overtakes another any more, which had sent it through the map of early updates. |
| One turn in a tick on a full host | | | It was not timed apart. |
| A reader takes the turn that its stale answer lacks | 0.9947 fresh | 0.9998 | That is with 280 takers, on 28.7 and 26.5 cores, so a quicker host did part of it. |
| The tick leaves before the merge, and a thread that lost its core trusts no timer | 7,975 resends in 5 s | 38 | A starved taker resent what lay in its own socket, and left its switch, which doubled the trains. |

A [first try at shared pages](light-stream.md) lost, because eight threads looked up and counted the pages of one file. Here each sender has its own pipe, and `tee` passes on references with no lookup.

## The queue's loop

These are ns an entry, less decoding, for twelve sets of totals that take turns on one core.

| | queueing | adding |
| --- | --- | --- |
| 31 parts, and a test for a full part at each entry | 2.4 | 2.6 |
| The same with no test, and all of a part's totals fetched first | 2.3 | 3.8 |
| Fetching once for a block, and not for each entry | 3.2 | 1.6 |
| Ranks from `vpconflictd` | 2.3 | |
| **Two halves of a block in turn** | 2.0 | 1.6 |
| 8 parts, by `vpcompressq` | 2.1 | 1.6 |
| 4 parts, by `vpcompressq` | 1.1 | 1.6 |

The last is quickest here. But its parts take 2 MiB of a cache that 16 threads share, a read could wait half a millisecond, and it needs a twin without AVX-512. It was not tried at full size.

## Checks

Few tests carry a heavy stream, so a build in which every taker always takes timed turns ran 600 seeds and the history checker. Neither found a breach.

## What is left

With 280 takers the first thread took 592 µs: 141 to decode, queue and add, 52 to decrypt, 109 in the kernel, and the rest in some sixty functions of under 22 each.
The fast thread took 142, readers 38, and the switches 99. While floods run, real-time threads leave the 400 first threads about 16 cores, which is 400 µs each.

Past saturation a taker takes up several ticks in one turn, so it sends fewer and fuller updates. With 400 takers, two runs carried 11.7 and 8.8 million deliveries, with 94% and 89% of the entries saved in time.
On 16 cores it still collapses, to 1.0 million, though it misses no flood. The fast lane, the switches and the witnesses take about 12 cores by themselves.

`lossy` was 0.15 fresh. Its fast threads took 9.6 cores and its switches 4.4. With about three frames in a datagram it can no longer lose the million datagrams that it expects.
`dense-100` was 0.9994 fresh with its whole load, but timed turns put its apply p99 at 16 ms, where it expects 5. The first 12 s of `failover` met its expectations, at 0.995 fresh.
The first 14 s of `eviction` were 0.97 fresh, and lacked only the count of evictions of a whole run.

A small read beside 5 million adds a second had a p99 of 0.5 to 0.7 ms. The worst of each second were 0.9, 1.2, 3.2 and 4.3 ms. The first thread lets readers in between trains, but not while it sorts and codes its own tick.

## Not built

- **Publishing from the fast thread.** Making and sending its own tick took the first thread about 30 µs, and a second train for the digest would cost 12. Late acknowledgments are also all that slows the publishers when takers fall behind.
  Without them the sockets would overflow, and repair costs more than taking. It would still delete a way of threading, and keep a heavy tick's sort from holding up readers.
- **Receiving into the ring.** Nearly every update comes a turn before its receipt, so it is written and read once either way.
- **Only its own block's digests.** The others' are a tenth of a taker's bytes, and over a third in a backlog. Without them, 32 audiences would each need a train of their own.

## Wrong guesses

- Peers answer repairs only in their turns, so a taker was made to ask a witness for a loss of up to 32 updates. `lossy` was then 0.10 fresh, and in the simulator the mean age fell only from 6.3 to 6.1 ms. It was taken out.
- The first version crashed when built by GCC 12, in a loop that declared a variable in its condition and read it in its step. That loop is gone.
- Walking a trunk's frames to fetch their streams ahead cost 18 µs. It was thought that a train is in the cache just after it is received.
- Ignoring receipts in a backlog was meant to save work. It left the summing to each update's own header, which walked the stream's unsaved slots.
- A nap first put off the link's timers too, and frames were dated by the turn that read them. A dead leaf was then noticed later, and two fault tests failed.
