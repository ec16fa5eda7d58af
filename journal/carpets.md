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

**Turns.** In a list of over 1,024 keys, most keys say only when they were last over the limit, in about 4 bytes. That is all that an end needs, so no end waits for a turn. The peak, the sums and the ingresses come in one list of four, and at once for the 64 largest that are new or have grown.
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

## Not built

- **An ingress leaves out the keys that the meter rests.** It would spare about two thirds of a carpet's records, and an estimated 3 of 32 cores. But every ingress and meter must then agree on which keys rest and when. A meter that has just started would take the gaps for calm, and a replica with a short hold would end and raise alerts in turn.
- **Only one meter sends each rise at once.** The quickest of three now flags everything. With shares, a slow meter would delay its third of the carpet.
- **One source's lists only.** A meter that cannot hear a flood's ingress would end its alert.
- **Rarer lists alone,** every 750 ms. A key stays on five lists, so a carpet of 1.5 s would still be listed seven times, against twelve.
- **A keeper in the library.** A program that embeds it has the C library's heaps, where memory must not pass between threads. Its alerts stay on the fast thread, and gain from the turns and the single copy.
