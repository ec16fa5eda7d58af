# What a carpet costs

## The problem

`kestrel-carpet` puts 1,500 floods through 160 of 400 ingresses, beside 400 prefixes just under the limit. On 32 cores, 0.9.2 missed 56% to 99% of them. Real-time threads filled the machine, ticks fell seconds behind, and their counts were too old for any flag.

A copy with 40 replicas and the same load at each showed where the time went. These are profiles on six cores of a busy machine, one run each, so trust the ratios. A replica's tick costs 400 µs with no carpet.

| 0.10.0, while a carpet lasts | µs more in a tick |
| --- | --- |
| Lists: reading them, the book of alerts, its second copy, the peaks and the board for `/metrics` | 205, all in real time |
| The carpet's own counts and signals, as a mean over all replicas | 55 |

So it was the lists, and not the rises or their repeats. Three meters each listed 1,900 keys five times a second, and went on for a second after the carpet. That is 74,000 peaks for each carpet at every replica, at 0.7 µs each, nearly all of it in cache misses. A replica got 9.8 datagrams in a tick, against 4.3.

## What was built

**Flags and a book.** The thread that gets reports has a hash table of flags, with an id and a time for each. It calls the observer with one reused alert. Everything else is in the book, which has one copy and is what readers see.
With up to 128 alerts that thread keeps the book too, since a wake-up would cost more, and so ends and proofs are as prompt as they were. With more, it leaves the reports for an ordinary thread.

The book can be behind, so it only proposes an end. The flag refuses if its subject has risen since. That also keeps all calls of observers on one thread. If the book is 32,768 peaks behind, it gets only the starts of alerts, and treats the rest like lost frames.

**Turns.** In a list of over 1,024 keys, most keys say only when they were last over the limit, in about 4 bytes. That is all that an end needs, so no end waits for a turn. The peak, the sums and the ingresses come when a key is new or first over its limit, then in one list of four, and at once for the 64 largest that have grown. Such a list leaves half as often.
Lists of hosts take no turns, because bans rest on them.

**Packed rises.** A rise took 29 bytes, and takes 11 when it is like the one before.

## What each change gained

The figures are a replica's milliseconds for one whole carpet, for rates and alerts alone.

| | in real time | in all | datagrams in a tick |
| --- | --- | --- | --- |
| 0.10.0 | 39 | about 47 | 9.8 |
| The book on its own thread, woken for each report. Turns of one list in six, with every new key and every end given at once. | 7 | about 46 | 6.0 |
| That thread waits 250 ms. Turns of one in eight, with 64 out of turn. | 6 | about 28 | 5.8 |

**The second row was my wrong guess.** A quarter of the peaks were left, and the cost had only moved. Each peak found its alert cold, on another core, after a wake-up of its own. Waiting until every meter has sent a list lets the three share their cache misses.

Four smaller changes were timed alone, in loops on a busy machine.

| | before | after |
| --- | --- | --- |
| Decoding a rise, with the short form for one that is like the last | 38 ns | 21 |
| A tick with 1,900 keys of two adds each: each key is found from the last, and the ordered frames are ranked in one pass | 123 to 149 µs | 113 to 130 |
| Reading the clock for each flag. It is now read once in each tick of the kernel. | About 0.7 cores in the 50 ms after a carpet begins | Not timed |
| Waking the readers of alerts, at a replica that samples or acts | A system call for each flag | One for all that they have not read |

## At full size

These are runs of 10 s with two carpets, on 32 EPYC cores that ran nothing else, in turn with 0.10.0. In the first run of each, the host took cores away for 16 and 24 s in all.

| `kestrel-carpet` | floods missed, of about 3,100 | flag p50, ms | p99 | p99 of late ticks, ms | fresh |
| --- | --- | --- | --- | --- | --- |
| 0.10.0 | 1,542, 0, 2 | 412, 131, 183 | 2,054, 181, 846 | 1,011, 82, 97 | 0.30, 0.47, 0.43 |
| The third row above | 1,560, 50, 0 | 90, 114, 73 | 2,139, 1,144, 90 | 80, 21, 16 | 0.23, 0.45, 0.51 |

**The 50 misses were most likely my own doing.** In that build a new flood waited for its turn like any other, so a replica that had lost the rises flagged it up to 1.6 s later. Three meters with turns at random would leave about 5% of a carpet over a second late, and 50 is 3%.
So every new flood is now given in full at once ([bug 10801](bugs/10801-lost-rises-wait-for-turns.md)).

The same build missed nothing in one short run each of `big-carpet` (p99 53 ms, worst 74) and `kestrel-margins` (40 and 44). The later changes were not run at full size.

The machine is still full. A profile of a run in which the host took cores away gave these:

| cores | no carpet | while it lasts |
| --- | --- | --- |
| Replicas' fast threads | 12.0 | 18.3 |
| Of that: making signals, holding counts back, and rates | | 2.3, 2.6 and 0.6 more |
| Meters | 2.2 | 5.6 |
| Switches | 3.7 | 4.1 |
| All ordinary threads, which get what is left | 8.5 | 3.9 |

So what is left is the carpet's own 30 million records a second, at the ingresses and at three meters, and no longer its alerts. Trouble still feeds itself in two ways. Saving starves, so counts are held back in real time. And once ticks are 30 ms apart no key rests, so the meters add every record.

## Other attacks

One run each, with 20 replicas on six cores of a busy machine, and a build with assertions. None missed a flood or raised a false flag.

| | floods | flag p99, ms | a replica's MiB |
| --- | --- | --- | --- |
| 1,500 new prefixes every 300 ms | 34,641 | 35 | 73 |
| 1,000 new prefixes for 40 ms in every 150 | 47,141 | 27 | 78 |
| Carpets under a limit for hosts | 3,141 | 43 | 81 |
| Carpets with 2% loss in runs of three, and 2 ms of delay and of jitter | 3,141 | 31 | 59 |
| A limit so low that the lists are full of ordinary traffic | 218 judged | 81 | 100 |

The last filled its cores, and each replica got 90 datagrams of rates in a tick. Nothing bounds the rises but the traffic, and the lists only their 131,072 keys.

## Not built

- **An ingress leaves out the keys that the meter rests.** It would spare about two thirds of a carpet's records, and an estimated 3 of 32 cores. But every ingress and meter must then agree on which keys rest and when. A meter that has just started would take the gaps for calm, and a replica with a short hold would end and raise alerts in turn.
- **Only one meter sends each rise at once.** The quickest of three now flags everything. With shares, a slow meter would delay its third of the carpet.
- **One source's lists only.** A meter that cannot hear a flood's ingress would end its alert.
- **Rarer lists alone,** every 750 ms. A key stays on five lists, so a carpet of 1.5 s would still be listed seven times, against twelve.
- **A keeper in the library.** A program that embeds it has the C library's heaps, where memory must not pass between threads. Its alerts stay on the fast thread, and gain from the turns and the single copy.
