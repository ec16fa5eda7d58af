# Kestrel on ordinary datagrams

With datagrams of 1,472 bytes on 45 machines, 0.6.1 saved 4.5 of 40 million entries a second and missed 61 of 271 floods. The new steady path had never left one machine.
**`kestrel-fleet` still does not hold there.** With the program's own priorities, it collapses. With none raised on the replicas' hosts, it saves the whole load through its three faults, but flags late and misses a few floods.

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
From run 15 on, four hosts that had lost many cores ran witnesses and switches in place of replicas. "Raised" says where nodes had their priorities. No run reported a wrong total or a false fresh answer, but those that never came to rest could not check all totals.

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

Run 9 only sampled the threads, and run 11 found a port taken. Runs 12 to 14 logged the clocks. Most changes met another set of machines, so only their counts can be compared, and roughly.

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

## Power loss

Eight machines of 4 cores ran the real program: three witnesses, two switches with a meter each, and three replicas. These played 3 million packets a second over a million prefixes, while `tests/hosts/watch.py` published and read.
Power was cut at the first witness, at the second, and then at all three, which drops unsynced writes. Publishes were saved in every second until the third cut.

All 8,174 saved publishes counted once, and none of the 519 refused. None of 3,371 fresh reads was false, and 20,000 sampled totals of the capture were exact at each replica.
That is a thirteenth of Kestrel's load, since the benchmark cannot outlive one of its hosts.

## Sizing in `init`

It is told the prefixes in a tick, since it cannot guess them, and works from the counts above. A switch is planned at 45% of a host's datagrams with another dead, and a witness or leaf at 60%.
For Kestrel on these machines, that gives the two shards, 14 switches and first tier of four of the last runs. Its other shapes, with lone replicas behind remote leaves or with faster hosts, are extrapolated and have not been run.

## What is left

- **A crowded host stays overloaded.** With real-time priority, a host that has once fallen behind goes from 2 busy cores to nearly 5, and stays there after the traffic has stopped. Its replicas' requests for whole rollups then overload the first tier.
  The tunnel has no real-time priority, so we think that the fast threads starve it, and wake the more for being behind. We did not prove that, nor try a host whose kernel carries the traffic. A bounded turn, as the witness has, is the next thing to try.
- **Such a host raised flags over a second after their floods had ended,** against P8: 4 in run 12 and 34 in run 15. The 16 that the reports list were real floods, 1.05 to 1.3 s old. The simulator does the same with a standing queue in one direction.
  A replica that first measures a stand-in switch through the queue took half of it for their clocks' offset, so rates of 1.3 s seemed 650 ms old. Now a path is at most 300 ms each way, the rest is an error, and errors count in an age. We have not rerun the machines.
  Counting whole paths too would end flags between two sites that are each 500 ms of round trip away. So two nodes that have misjudged queues in opposite directions can still hide 600 ms.
- **Five floods of 2,286 were missed** in runs 16 to 18, all before the first fault. They were not traced. In run 14, up to 300 replicas stated errors of over 1 ms in the first seconds of traffic.
- **Hellos and Welcomes are 9% of the switches' datagrams,** seven times what `kestrel` has on loopback. A path of over 1 ms keeps a replica greeting every 25 ms, and jitter makes it probe.
- **Lists were left alone.** By their timers they are a sixth of a healthy replica's rates, or about 1% of the switches' datagrams. The rest are rises, which should not wait for two leaves.
- Leaves change their source 150 times a second in all, and lose pages as they do.
