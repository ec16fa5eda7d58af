# The whole load on a map

## The problem

`world` and `continent` filled 32 cores, and then missed floods and stopped saving ([10001](bugs/10001-a-map-fills-the-machine.md)). They had never been profiled.
Unless a line says otherwise, the figures here are single runs of builds by clang at `-O2`, on a shared machine whose other work was frozen. Its speed varied by about a tenth between runs.

## The first profile

These are cores over 2 s of `world` on 0.11.0, with none idle. On the same machine `kestrel` took 19 cores, of which the switches had 2.5.

| threads | cores | the largest parts |
| --- | --- | --- |
| Replicas' fast threads | 13.5 | Receiving and decoding rates took about 4. The benchmark's delay took 3, of which 2 were page faults. |
| Switches' senders | 7.3 | Rates took 5.2. |
| Switches' pipelines | 3.4 | |
| Meters | 5.4 | See [their entry](light-keys-on-a-map.md). |
| Witnesses | 0.7 | They waited for a core for ten times as long as they ran. |

A replica got 25 datagrams of rates in a tick, against 1.6 in `kestrel`. Half of the load filled the machine too, so the cause was not the load.

A log of each turn to another region showed that all of them came **before the traffic began.** At a cold start no region has a meter yet, so every replica went through all six.
It then kept them for 2.5 s, and their rates came for 3 s more. On the long paths nearly half lost a Welcome meanwhile, and so took every repeat for 10 s. All earlier runs had lasted 10 s or less.

## What changed

| change | gain |
| --- | --- |
| The delay copies a train once into a buffer of its size, or not at all. Pages wait in the socket until they are due. | With the next row, at half the load: switches 7.8 to 5.2 cores. The machine stayed full. |
| A switch has senders for its own region only, and gathers signals for 1 ms. | 108 senders became 32, and the pipelines woke 12,000 times a second in place of 24,000. |
| A replica leaves a stand-in after 750 ms unless there is a rumour, and tells it so. Only the cores in use can make it lossy, and repeats stop when it stops asking. | At half the load, 30 cores became 17, and every bound on time held. At the whole load, rates fell from 984,000 datagrams a second to 75,000. |
| A lone witness reviews a block only when it may send its digest. | The review had taken 0.13 cores. It was not measured again by itself. |
| Light batches of sums and signals share a send. | It was not measured by itself. |
| A queue must last 80 ms to cost a replica its real time. | See [12101](bugs/12101-stall-costs-real-time.md). |
| A far snapshot begins at half the pace of the stream, and a witness's first thread uses the real-time heap. | An empty witness caught up in 2.2 s in place of 5.1. See [12102](bugs/12102-empty-far-witness-needs-two-snapshots.md). |

## Results

These runs also have the meters' changes. Their faults came earlier than the scenarios', so that they could be short. None had a wrong total or a false flag.

| | `world`, three runs of 9 to 12 s | `continent`, 10 s | `world-faults`, 31 s |
| --- | --- | --- | --- |
| Faults | A switch dead for 3 s | A switch dead for 3 s | The cut and the lost core for 10 s each, the longer path for 2 s |
| Floods missed | 0, 0, 0 | 0 | 0 |
| Flag p99 over light, ms | 22.7, 18.2, 17.8 | 22.0 | 100 |
| Acknowledgment p99, ms | 280, 250, 290 | 70 | |
| Age of own totals, p99, ms | **5,948**, 1,851, **2,184** | 1,890 | |
| Convergence, ms | **7,353**, 804, 621 | 557 | 670 |
| Draining and catching up, ms | | | 2,078 and 3,270 |
| Cores of switches | 5.4, 5.0, 5.0 | 3.3 | 3.1 |
| Cores of all nodes | 30.3, 27.9, 27.9 | 23.2 | 15.4 |

Misses of a scenario's bounds are in bold. The first run of `world` also counted no entries as taken in time. It and the third were being profiled, which disturbs the witnesses. The aim of 4.5 cores for the switches was missed.

On another machine, release builds of 0.11.0 and f8126121 each had three turns of `world` for 10 s, on a much disturbed host. Five of the six timed out, four of them while the cores waited 800 to 1,330 s for the host. The one that ended was of f8126121, with 37 s of such waiting. It had exact totals and missed no flood, but took 30.7 cores and **missed its bounds on time:** flag p99 82 ms over light and 107 in the region, acknowledgment p99 549 ms, own totals 10 s old, convergence 6.5 s, and no entries counted as taken in time.

## Wrong guesses

- The bug's record blamed late switches that replicas took for lost. Under load, one region turned away once. All other turns came from the start.
- I took the flood of rates for repeats that overload had caused. It was the cause of the overload.
- I expected the long paths to need more work in the exact lane. With cores to spare, it resent almost nothing.

## Not kept, or not built

| idea | why not |
| --- | --- |
| Batches of 2 ms for signals | By the profile they would save about 0.9 cores, but could add 2 ms to a flag. `continent` has 3 ms to spare. |
| The last repeat of a rise waits for the tick. | About 0.45 cores, by estimate. But it would have to leave 10 ms sooner, and so outlast a shorter burst of loss. |
| The pipeline sends a small batch of the exact lane itself. | A sender's wake-up costs as much as eight sends, so this would save about 0.25 cores. A rise would wait for those sends. |
| The switches of a region end their batches together, so that a meter wakes once. | Their clocks differ by as much as a batch. |
| Pages are sent by reference, as updates are. | It was [built](world-at-full-load.patch), and the senders took 2.70 cores against 2.66, in one run each. |
| The sender makes the delay. | A replica would wake once for a rise, and not twice. But a switch would wake for each of its replicas' distances, and its death would lose what is in flight. |
| A meter is not ready until its replicas have returned. | It would have hidden the start from the benchmark, and mended nothing. |

## What is left

With under two cores idle, rollups fell behind and stayed so, which [later changes](rollups-on-a-full-host.md) address.
In one overloaded run of 0.11.0, a replica still had its first totals when the run ended, 2 s after the others had converged. That was not seen again, and not traced ([12103](bugs/12103-starved-replicas-stay-behind.md)).
