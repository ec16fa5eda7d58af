# Kestrel on ordinary datagrams

With datagrams of 1,472 bytes on 45 machines, 0.6.1 saved 4.5 of 40 million entries a second and missed 61 of 271 floods. The new steady path had never left one machine.
**`kestrel-fleet` still does not hold there.** With the program's own priorities it now saves the whole load through its three faults, but flags late, answers stale too often, and missed one flood of 2,286.

## Questions that one machine cannot answer

1. How many datagrams of 1,472 bytes does a separate machine send, receive and relay with an MTU of 1,500, and how late are they near that limit? The number of switches and shards follows from it. Five machines answer it.
2. Does `kestrel-fleet` hold on 45 such machines, with the new steady path? Loopback has no link, and one machine has too few cores for 400 replicas with shards and leaves.
3. Is every saved count still there when a witness's machine loses power under load?
4. Once a host that has fallen behind recovers on one machine, does the fleet hold with the program's own priorities? And what errors do the clocks state when a flood is missed? That takes all 45, since half of them never collapsed, and one machine has one clock.

## The machines

They were virtual, with 8 cores, and an ordinary process on each tunnelled its traffic. One sent 180,000 datagrams a second, or 120,000 each way. One pair carried 45,000 to 65,000. At 80,000 each way the p99 of the added delay was 3 to 27 ms
in trains of eight, and 27 to 130 ms when they were sent singly. So we planned for 60,000 at a switch and 80,000 at a witness: 14 switches and two shards.

They also shared their cores with other machines. In run 17, twelve of them lost over a core in the median second, and one lost 3.9. In run 4 one lost five, even while idle. Which ones did changed from minute to minute, so a probe beforehand chose badly.
A flag counts when the last of 400 replicas has it, so the worst host decides every time below. Processors differed between hosts, and times between two are uncertain by 2 to 11 ms.

## Every run

```sh
tallycast bench scenarios/kestrel-fleet.toml --hosts "$HOSTS" --host-index "$I" --key-file bench.key \
    --service-hosts 27 --shards 2 --switches 14 --first-tier 4 --leaves 44
```

That leaves 18 hosts with 22 or 23 replicas and two leaves each. Runs 2 to 4 had 10 switches and five leaves in the first tier. Each host's memory was touched once beforehand, since a new gigabyte took 3 s.
In runs 15 to 18, four hosts that had lost many cores ran witnesses and switches in place of replicas. "Raised" says where nodes had their priorities. No run reported a wrong total or a false fresh answer, but those that never came to rest could not check all totals.

| # | s | raised | change | million saved a second | floods missed | flag p50 and p99, ms | fresh | came to rest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 22 | All | None. Traffic never began, most likely since the hosts' clocks were probed in turn. | | | | | |
| 2 | 21 | All | They are probed side by side. | No report | | | | No |
| 3 | 4 | All | The same | 23.1 | 3 of 38 | 396, 620 | 0.01 | No |
| 4 | 8 | All | Shared pages, and rates from fewer switches | 25.7 | 48 of 90 | 231, 652 | 0.03 | No |
| 5 | 8 | All | The same at half the size, on the 24 best hosts | 20.0 of 20 | 0 of 90 | 28, 56 | 0.97 | Yes |
| 6 | 8 | All | Halved signals, and 14 switches | 24.9 | 55 of 90 | 384, 666 | 0.14 | No |
| 7 | 8 | None | The same | 39.6 | 0 of 90 | 58, 285 | 0.81 | Yes |
| 8 | 21 | All | No false losses, dozing under loss, and no spare signal | 24.3 | 220 of 258 | 481, 639 | 0.13 | No |
| 10 | 21 | None | The same | 40.0 | 13 of 258 | 35, 115 | 0.97 | Yes |
| 12 | 10 | All | Hopeless pulls slow down. | 28.5 | 92 of 116 | 212, 636 | 0.37 | No |
| 13 | 10 | All | The benchmark no longer vouches for the clocks. | No report | | | | No |
| 14 | 10 | Services | The same | 39.9 | 0 of 116 | 37, 73 | 0.95 | Yes |
| 15 | 60 | All | The same | 25.2 | 687 of 762 | 309, 686 | 0.29 | No |
| 16 | 60 | Services | The same | 39.8 | 4 of 762 | 40, 322 | 0.95 | In 439 ms |
| 17 | 60 | Services | The same | 40.0 | 0 of 762 | 36, 101 | 0.94 | In 464 ms |
| 18 | 60 | Services | The same | 40.0 | 1 of 762 | 35, 88 | 0.87 | In 546 ms |
| 19 | 32 | All | Gathered pages, a budget of wake-ups, and wary leaves | 30.0 | 322 of 400 | 293, 663 | 0.24 | No |
| 20 | 32 | Services | The same | 38.7 | 205 of 400 | 68, 184 | 0.83 | In 311 ms |
| 21 | 25 | All | A general error of the clocks, and replicas that keep to their host's leaves | 35.8 | 229 of 310 | 268, 727 | 0.52 | No |
| 22 | 25 | All | The same, and **a fast thread gives up real time behind a queue.** | 39.8 | 0 of 310 | 35, 93 | 0.94 | In 449 ms |
| 23 | 25 | Most | As 21, with replicas' fast threads and leaves always at nice 0 | 39.1 | 0 of 310 | 68, 394 | 0.88 | In 376 ms |
| 24 | 25 | Most | As 21, with replicas' fast threads always at nice -19 | 39.7 | 0 of 310 | 47, 210 | 0.91 | In 424 ms |
| 25 | 60 | All | As built: 22, with less wary leaves, no keeping to a host, and a general error that ends sooner | 39.1 | 1 of 762 | 37, 113 | 0.86 | In 548 ms |
| 26 | 60 | All | The same | 39.3 | 0 of 762 | 44, 125 | 0.89 | In 468 ms |
| 27 | 60 | All | The same | 39.8 | 0 of 762 | 28, 52 | 0.94 | In 505 ms |

Run 9 only sampled the threads, and run 11 found a port taken. Runs 12 to 14 logged the clocks. Most changes met another set of machines, so only their counts can be compared, and roughly.
Runs 19 and 20 shared their machines, as did 21 to 24, and 25 to 27. In the last three the median host lost 0.5 to 0.9 core to other machines, and the worst 2.3 to 3.7.

## Who sends what

In thousands of datagrams a second, from run 17.

| role | in all | the busiest sends, and receives | of which |
| --- | --- | --- | --- |
| Switches | 845 | 83, 26 | Updates 397, signals 206, rates 96, Welcomes 76, digests 39, pages 24, echoes 6 |
| Replicas | 339 | 3, 8 | Updates 146, signals 98, Hellos 82, reads 20. These are frames, some of which share a datagram. |
| Witnesses | 50 | 12, 80 | Reads 21, digests 10, repairs 8, pages 6, disk vectors 5 |
| Aggregators | 7 | 2, 98 | Rates 6 |

## Each loss brought more datagrams

We expected the steady counts to be the problem. They fitted, and what trouble added did not.

| cause | change | thousands a second, in runs that collapsed |
| --- | --- | --- |
| Every replica behind a leaf fetched the same lost pages. | They ask a neighbour, then take turns to ask elsewhere, and the leaf copies. | Requests fell from 429 to 37. |
| A witness served up to 400,000 pages a second, and filled its own link. | It serves 33,000 of an ordinary multicast. | Its pages fell from 550 to 54. |
| A replica with one overdue switch subscribed to the rates at all of them. | It uses the next that answers. | Rates fell from 444 to 228. |
| A leaf passed each repeat of a rise six times. | Repeats have names, and it passes one of each. | Leaves' rates fell from 709 to 266, with the next row. |
| A leaf's first answer passed for a loss, so every replica took the repeats for its first 13 s. So did a beat at which a stand-in was not greeted. | Neither does. | |
| A replica that had lost a frame woke for every datagram. | It dozes, since the repeats wake it. | Wake-ups in a tick fell from 22 to 11, with the last row. |
| A pull kept its least rate though nothing came. | It gives that up past 75% loss. | Requests fell from 70 to 22. |

Sharing the pages of a rollup that no switch had carried doubled what a replica sent in an outage, and the simulator refused it. Those are fetched as before.

## One copy of a signal

| option | copies | verdict |
| --- | --- | --- |
| Every meter takes both. | 6 | Kept below 128 replicas. |
| Each meter listens to half of the switches. | 3 | A site with one switch and one meter would blind the rest for 150 ms as it fails. |
| **Two listen to a half each, and the third to all.** | 4 | Built. Two meters receive 50,000 datagrams a second in place of 95,000, and the switches send 206,000 signals in place of 288,000. |

It takes two meters and a switch, lost within 150 ms, to hide a flood. The third meter is as busy as before, so 1,000 replicas still need a host that receives 260,000.
With an odd number of switches, we first let only the last serve both halves. A test of every pair of deaths showed that the first must too.

The [spare signal](fewer-sends.md#the-spare-signal) is gone. No rule could close its gap, since a switch cannot see updates crowd a signal off the link before it. That costs a send in each tick, which was 0.2 core of `kestrel` in a model. Neither change has been timed on one machine.

## The benchmark lied about the clocks

It told every node that its host's clock was exact, which is true only on one machine. Nodes then took the hosts' word whenever a round trip allowed it, and made 450 to 1,000 steps a second even while idle.
Each step is stated as an error, and makes traffic count for less. Without that claim, run 14 had 20 steps before its traffic ended. We take it for the cause of run 10's misses, which all fell in its first 3.4 s.

## Why a host stayed behind

One machine showed it too. Two network namespaces were joined by a relay of ordinary priority, which shared four cores with 22 replicas and two leaves, and was stopped for 1.5 s of 14. Release 0.8.0 missed 114 floods, and 0.02 of its reads were fresh.
A wake-up cost about 60 µs there, and being behind tripled them. Compilers shared those cores, and each figure is from one run.

| cause | change | gain |
| --- | --- | --- |
| A queue takes a train of pages apart. A leaf copied each part to every replica, every 0.2 ms. | Pages gather at a leaf, as digests do. Where no replica takes updates, its batch is 0.5 ms. | Gathering alone saved no flood. On the fleet, leaves sent 16 million trains in place of 22. |
| A replica that fetched pages or suspected a switch woke for every datagram. | It may do so 100 times a second, after 64 at once. | With the row above, the one machine recovered within 4 s and missed 18 floods. **The fleet still collapsed** (19 and 21). |
| A pull that got nothing woke every millisecond. That took 1.4 cores of a host that received no datagram at all. | A hopeless one wakes every 10 ms. | Not measured alone. |
| Threads in real time hold up the tunnel, though cores are idle. One host dropped 6,000 of its own datagrams a second. | **Once two rounds of Hellos have come back over 10 ms late from all of its switches, a replica's fast thread is an ordinary one, until that has not happened for 10 s.** | From run 21 to run 22. None of four such runs collapsed. |

We had expected less work to be enough. But a host that loses half of its cores has no room for even a healthy replica to go first. A bounded turn, as the witness has, was not tried: each of 22 threads takes only a twentieth of a core.
Doing without real time for good also held, with two to four times the p99 (23 and 24). The kernel dates both ends of a round trip, so waits in a socket do not count, and a full machine with no tunnel should keep its real time. `kestrel` was not timed on one machine with this change.

Two rules for leaves were dropped, since acknowledgments must flow within 100 ms of a leaf's death. In one, any node hesitated for 100 ms after a needless move, and seed 1810 refused it. Leaves then moved 9 to 28 times a second in place of 150.
In the other, a replica kept to its host's two leaves for 2 s. Now only leaves hesitate, for 30 ms.

## Unsure clocks hid the floods

Run 20 logged the errors that a meter was told. For its first 20 s the median was 1 to 2 ms, nine tenths were under 3.2 ms, and the largest was 4 to 7 ms.
Every ingress past 1 ms was [thinned](clocks-that-disagree.md) by the largest error, so most counted for a fifth, and half of the floods at twice the limit were missed. Runs 16 and 18 were not logged, but their misses fit.

When that has lasted 400 ms, the meter now takes every clock to be wrong by 4 ms, if all together then count for more. Those that are no worse count for 22/28. Sure ingresses are thinned from 50 ms before that until 50 ms after, so no window holds both weights.
It first outlasted its cause by a second, and so missed weak floods after an outage, in seeds 157 and 431. Now it ends as soon as no error is over 2 ms.

## Power loss

Eight machines of 4 cores ran the real program: three witnesses, two switches with a meter each, and three replicas. These played 3 million packets a second over a million prefixes, while `tests/hosts/watch.py` published and read.
Power was cut at the first witness, at the second, and then at all three, which drops unsynced writes. Publishes were saved in every second until the third cut.

All 8,174 saved publishes counted once, and none of the 519 refused. None of 3,371 fresh reads was false, and 20,000 sampled totals of the capture were exact at each replica.
That is a thirteenth of Kestrel's load, since the benchmark cannot outlive one of its hosts.

## Sizing in `init`

It is told the prefixes in a tick, since it cannot guess them, and works from the counts above. A switch is planned at 45% of a host's datagrams with another dead, and a witness or leaf at 60%. A shard gets at most 100 million entries a second, since one thread sums them.
For Kestrel on these machines, that gives the two shards, 14 switches and first tier of four of the last runs. Its other shapes, with lone replicas behind remote leaves or with faster hosts, are extrapolated and have not been run.

## What is left

- **The flag p99 is 52 to 125 ms against 30, and 0.86 to 0.94 of reads are fresh against 0.99.** The run whose worst hosts lost the fewest cores did best. We have tried no hosts with cores of their own, and none whose kernel carries the traffic.
- **A host that had collapsed raised flags over a second after their floods had ended,** against P8: 4 in run 12 and 34 in run 15. The 16 that the reports list were real floods, 1.05 to 1.3 s old. The simulator does the same with a standing queue in one direction.
  A replica that first measures a stand-in switch through the queue took half of it for their clocks' offset, so rates of 1.3 s seemed 650 ms old. Now a path is at most 300 ms each way, the rest is an error, and errors count in an age. Runs 19 and 21 collapsed since, and raised none.
  Counting whole paths too would end flags between two sites that are each 500 ms of round trip away. So two nodes that have misjudged queues in opposite directions can still hide 600 ms.
- **One flood of 2,286 was missed** in runs 25 to 27, at 32.15 s, just after the leaf returned. It was not traced.
- **Hellos and Welcomes are still 8 to 9% of the switches' datagrams.** A long path is now probed for only 20 s, and replicas sent 74,000 to 82,000 a second in place of 82,000. By their timers, half are the exact lane's, which has its own for each shard.
- **Lists were left alone.** By their timers they are a sixth of a healthy replica's rates, or about 1% of the switches' datagrams. The rest are rises, which should not wait for two leaves.
- Leaves still change their source 110 to 140 times a second in all, and lose pages as they do.
- No scenario throttles the hosts to 130,000 datagrams a second on one machine. Its draft, 3d9f41e6, has never been run.
