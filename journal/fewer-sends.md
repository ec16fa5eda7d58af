# Fewer sends through the switch

## The problem

A send costs about 8 µs at a replica and 11 at a switch, whatever its size, and a wake-up 28. With [one pipeline](one-pipeline.md), `kestrel`'s switches still made 192,000 sends a second, on 3.3 cores, and 70% of their time was in `sendmmsg`.
A replica made about five sends in a tick.

Runs are of `kestrel` for 6 to 12 s on 32 cores, with other work paused. The same program varied from 2.9 to 3.25 switches' cores, so the counts are surer than the cores.

## What each change gained

| change | by count | switches' cores, with the changes above it |
| --- | --- | --- |
| Before | | 3.3, 3.5 |
| One copy of each rise, before the later copy was added | Four sends to a replica for a flood, where there were up to nine. Replicas wake 72,000 times a second, where it was 82,000. | 2.9, 3.2, 3.2, 3.25 |
| A digest in the train of a rollup's pages | 47,000 of 52,000 digests a second need no send. | 2.3, 2.4, 2.5, 2.6, with the digest itself, which was not timed apart |
| A spare signal in the updates' train | 99% of the signals to the first switch are spare, so a tick is two sends in one call. | The same runs |

The second row's runs also ended a subscription to the repeats at once, which was then [taken out](#what-failed). As it is now, a short run has 4 s of repeats, and 81,000 to 85,000 wake-ups.

In one pair of runs with the digest on both sides, the first two changes together took the switches from 3.06 cores to 2.61. Other work kept 8 cores busy during the first, so that overstates the gain.

## The spare signal

It has since been [taken out](ordinary-datagrams.md), for the gap that is described here.

A train has one class on a link and one socket at the switch, so the signal that joins the updates can be held up with them. That is safe only while its other copy is, so the lane marks a copy as spare only while both switches answer,
nothing is lost, and no switch has said that it is crowded. The mark is in the frame, and so the simulator puts such a copy in the updates' queues too. Three mutants take the three rules away.

What is left is a switch that dies within about 200 ms of the other's becoming overloaded. Light ticks' signals then wait with the updates for that long.

At first two turns with a backlog counted as crowding. A healthy switch has that every few seconds, and half of all signals lost their ride. It now takes 10 ms.

Both lanes leave through one socket, so that a tick is one call. Updates that wait for a narrow link can fill it, and a signal then goes through the node's first socket, which sends nothing else.

## One copy of each rise

| option | verdict |
| --- | --- |
| A meter keeps quiet when it has heard another's rise. | The others must wait for the first, about 0.5 ms, and flags have no time to spare. |
| Later copies wait for a digest's train. | That leaves every 7 ms, and a switch holds nothing for over 2.5. |
| **Meters name a rise in the header, and the switch passes the first of each name.** | Built. [few-copies](few-copies.md) rejected it as more than a pipeline. It is one look at a small table, by a field of the fixed header. |

Any one meter now wakes a replica through any one switch, where it took two of three.

## What failed

- **Ending a subscription to the repeats at once.** `narrow-uplinks` went from a flag p99 of 38 ms to 53. Its links narrow at 2 s, when every replica still has the repeats that it asked for at its start. With the fault at 6 s,
  the program from before these changes also flags 2 of 216 floods after 50 ms. A Welcome comes with the tick, and can miss every burst of pages, so a replica may take seconds to see that it loses frames. Gaps in the stamps of pages would show it at once. That is not built.
- **Copies that all come together.** A full queue drops them all. One more now follows a millisecond later, for a fifth send. With the fault at 6 s, the flag p99 was then 30 ms and the worst 44, against 42 and 61 before (one run each).
- **Pages that wait a batch for digests.** Digests come first anyway, so the wait was taken out after the counts above. With it, two tests of convergence failed at one seed each, which may be chance: one of them passed 11 other seeds either way.
- **Plain loads in the meter.** Variants took turns within one run. In cycles for a record: 59 for prefetches that run ahead of the adds, 83 for passes of plain loads, 70 for loads of the slots only, and **55 for passes of prefetches,** which is kept.
  With AVX2 that is 65: 9 to unpack, 34 to find the cells, and 22 to add. A local copy of the next position saved 1, and prefetching each slot twice 2.
- **Serving the ports in opposite orders at the two switches.** The flag p50 was 17.9 ms against 17.8. A trace of 293 rises shows why: the last replica's socket has a rise after 0.9 ms, and the slowest replica leaves it there for 1.65 ms, or 4.7 at the p99.
- **Letting spare signals wait 1.4 ms** saved the meters 500 to 1,100 of 8,600 wake-ups a second, and no time that we could see.
- **A batch of 1 ms** as well left the switches at 2.3 cores, and the flag p50 rose from 17.6 ms to 18.1.

## Not done

- **The aim of 1.7 cores.** Of about 132,000 sends a second, 58,000 are trains of pages, 32,000 rates, 22,000 batches for meters and witnesses, 15,500 Welcomes and 5,000 digests. Before the digest, finding the receiver's socket
  was 12% of the switches' time, waking and sleeping 16%, zeroing and filling the kernel's pages 10%, and the route 3%. So connected sockets would gain little.
- **A FastHello in the tick's train.** It would be padded to a full datagram, which on a link of 5 Mbit/s puts 1 ms of error into the common time.
- **Fewer Hellos.** Half as many would save about 0.1 core in each lane (est.). They are how a replica learns of loss, of crowding and of a dead switch, and how a restarted switch learns its subscribers within P8's 200 ms.
- **One copy of each signal for a meter.** A meter that took only spare copies would depend on the updates' socket. The second copy is dropped by its tag before it is decrypted.
- **A meter that only logs light keys,** and makes cells when a bucket of keys grows warm. It would take about 22 cycles for a record (est.), but a large carpet would warm all buckets at once, and stall it for 30 ms or more.
