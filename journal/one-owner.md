# One thread owns a replica's tick

This replaces the stand-ins of [one-wake-up](one-wake-up.md) and the light turns of [fixed-cost-of-a-tick](fixed-cost-of-a-tick.md).

## The problem

A replica's exact lane belonged to whoever held a recursive mutex. The fast thread tried for it at each tick, and published only if about ten conditions held. Otherwise it copied the tick and woke the first thread.
A reader, a waiting `publish`, held counts or any impairment each chose that dearer way, so overload cost more than health. Folding ran in real time, ahead of rises. The simulator drove only the dearer way.

## The options

| option | why not, or why |
| --- | --- |
| The fast thread owns everything, the totals too. | Every local read would be a round trip to it. A status, which is one, takes 65 µs, and a local read takes 1.5. Folds would stay ahead of rises. |
| It owns the publisher and the link at every replica. | A merge needs the link for each frame's gap, clock and leaf, and the publisher for its own updates. That thread is awake anyway, so no wake-up would be saved. |
| **It owns them at a replica that takes no updates.** | `SumsTaker` needs only seven facts of the publisher, and the publisher six of it. Two snapshots carry them. |

Only the last was built. The owner is fixed when the replica is made. `ReplicaMachine` is the same on either thread.

Pages are received one train at a time, each where the last one ends in the `TrainQueue`. One `recvmmsg` would need 64 KB for each datagram, or a copy, and a host that joins no datagrams gets 42 in a tick.
So a tick sends once, but makes four or five calls to receive.

## What it gained

Other changes landed in the same hour, and the machine was shared, so no pair of runs isolates this one. These are single runs of `kestrel` for 8 s on 32 cores, the first two under the profiler.

| build | replicas' cores | fresh | flag p99, ms | ack p99, ms | a replica's MiB |
| --- | --- | --- | --- | --- | --- |
| This change and encryption | 13.6 | 0.995 | 23.8 | 50 | 110 |
| With the digest, one train and the leaner tick too | 11.2 | 0.996 | 18.7 | 20 | 110 |
| With digests in the pages' trains and the witness's ring too | 13.2 | 0.995 | 21.7 | 30 | 109 |
| The same, with digests in trains of their own | 12.6 | 0.995 | 22.4 | 30 | 110 |

In the second, a tick took 193 µs on the fast thread, 50 on the first and 28 in the reader. A replica woke 2.0 times a tick. In the simulator its first thread takes 16 turns a second.
Decrypting pages that had left the caches took 11 µs of the 50, so the next page is now prefetched. That was not measured by itself.

`jittery` held in one whole run of the second build: 0.995 fresh, flag p99 22 ms and ack p99 30 ms. The first build had failed it on 16 shared cores, at 0.83 fresh and a read p99 of 196 ms.
One cause was that a poll's reply counted its 40 ms in the socket as round trip, as it always had in clean runs. A replica still wakes 12 times a tick there. Witnesses take jitter for loss,
and send 20,000 requests for repair a second. And a replica that has lost a FastWelcome wakes for every page for 10 s, since pages now share the lists' socket.

These are µs for one call at a replica that takes sums, as the medians of three alternate runs.

| call | before | after |
| --- | --- | --- |
| 1,000 adds | 2.1, 2.0, 2.2 | 1.8, 1.8, 1.8 |
| `publish` of 8 entries | 1.3, 1.8, 1.3 | 1.6, 2.3, 2.0 |
| `read` of 8 keys | 103, 83, 104 | 95, 84, 102 |
| `read_local` | 1.6, 1.2, 1.5 | 1.6, 1.6, 1.7 |
| `exclusively` | 0.2, 0.2, 0.2 | 0.3, 0.2, 0.3 |

## What failed

- **Parking the fast thread by an order** made `exclusively` take 110 µs. Two flags now say whether it is in a turn.
- **Rules that had no timer.** `RollupIntake` had relied on a poll at every tick, to end its wait for another sender and to miss a head. With naps of 110 ms, a far replica and a lossy one converged late. Both now give their times.
- **One queue that only the first thread emptied.** After a single clash, prompt observers were told over a second late on a full machine. The fast thread now makes up those calls itself.
- **Dozing while the first thread fetched.** Pages that were multicast again waited for a tick, and the replicas fetched 66 by unicast where 40 are allowed.

## A livelock

One run of `kestrel` on a slower machine never ended. On 16 cores it came back at the first try: a minute after the traffic had stopped, the host was still full. The fast threads took 7.9 cores and the switches 5.4, all in real time.
That left the first threads one core, too little to finish the rollups that they kept asking for. `PageLag` now makes a replica doze while its first thread is late, and unsubscribe once its queue overflows.
Three runs on 15 or 16 cores then converged in 6.0 to 7.3 s, with over four cores for the first threads meanwhile. The two rules were not measured apart.

ThreadSanitizer also reported freed memory in a send. We blamed the sanitizer and padded a buffer, which changed nothing. The outbox had grown after a batch pointed into it.

## Fault tests that changed

- **The impairer lies below `Receiver`.** Before, every delayed datagram woke a thread when it was due, and an impaired replica neither dozed nor stood in. Now it wakes only a thread that watches its socket, and counts as
  having lain there since it was due. Loss, delay and jitter are drawn as before. `receiver_test.cpp` checks that nothing comes early.
- **`TakersOfSumsGiveBackAllThatTwoLostDisksHad`** waited for a moment with nothing unsaved. A busy replica has none now, since one turn takes its digest and publishes. The test waits as long for the acknowledgment of its own update.
- **`ARunThatDiedWhileRegisteringDelaysNoFlagWhenItTurnsUp`** needs a dead run that outranks the live one, and had that only by its random bits. The dead run now hears of the life before it. The checks are the same.
- **A simulated read no longer wakes the first thread,** unless it is overdue. That is stricter.

## Not done

- A spray's backlog stays with the publisher, and so in real time, after the signal has left. So do registration and the serving of its own updates, which is limited to 256 in a tick.
- There is no one arena. Hooks, listeners and `Adder::collect` are still `std::function`s, and the allocator still takes 5 µs of a tick.
- An observer that is not prompt hears of an update just after it has left, and not just before.

## Counts that nobody was named for

One run of `history.sums` under the thread sanitizer broke P4 five times, during `spray_and_clean_stop`. Fresh answers named no publisher, and the two that the checker showed lacked 32 and 335 datagrams that had been sent over a second before.
The record shows exactly one replica's third of the spray missing for three seconds, while that replica saved its clients' calls as usual. So its ticks went on, and its inputs' thread was behind. Under that sanitizer one pull can take over a second.

A replica was named only if its main thread found, under the inputs' lock, that an exporter's gate held counts. Traffic that was unread in a socket or a ring was never reported, and a long pull kept the main thread from asking.
Asking the socket for its queue would have had the same flaw: whoever must report a stall can stall too. Now the inputs' thread says until when it has added everything (`Replica::note_added_until`), and the tick marks its updates as holding once that is 300 ms old.
The time moves from the adders to the publisher behind its counts, so the mark cannot end a tick early.

With the inputs' thread of a real replica stopped by `ptrace` for 1.2 s, another replica lacked 386 samples both before and after the change. Before, it named nobody, and after, it named that replica.
