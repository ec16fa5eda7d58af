# Loads beyond Kestrel's

## The problem

Release 0.8.0 saved 83 of the 160 million entries a second of `quad-kestrel`, and the scenarios without sums had not been run on its steady path.

Two machines appear below. The *fast* one is an EPYC of family 26, whose cores and disk were shared with other work, and its builds had no link-time optimization. The *slow* one, of family 25, ran nothing else.
Each has 32 cores. No run had a wrong total, a false fresh answer or a false flag. Misses are in bold.

## Three limits that were no limits of the machine

- **A witness's socket held less than the credits allow.** They add up to about 110 ms of the stream, which is 60 MB here, and the socket had 16 MiB. A trace showed witnesses waiting up to 35 ms for a core.
  The other two save meanwhile, so nobody slows down. A witness now asks for up to 96 MiB.
- **Each publisher had an equal part of the witnesses' room.** That is 164 frames, and the busiest ingress makes about 110 in a tick, so it held counts back for good, which costs more than sending them.
  It may now have the part that it would have of a stream of 1 GB/s. The parts can then add up to twice the room, but only if every light publisher fills its own. Grants from the witnesses would be exact, and would need a new wire version.
- **Looking for holes walked every early update, in every turn.** That took 60% to 70% of a core at a witness that was fetching a snapshot, and so slowed the fetching. An unbroken run is now passed over at once.

These are single runs of 7 or 8 s on the fast machine, with no fault. The first two changes were timed only together.

| `quad-kestrel` | 0.8.0 | with both | the same, under the profiler |
| --- | --- | --- | --- |
| Million entries saved a second | **150** | 159 | 159 |
| Drops at the witnesses' sockets | 35,335 | 0 | 0 |
| Ticks that held counts back | 43,791 | 6,025 | |
| Ack p99, ms | 440 | 82 | 70 |
| Apply p99, ms | **696** | **98** | **96** |
| Flag p99, ms | **33** | **26** | 23 |
| Fresh share | **0.02** | **0.67** | **0.44** |
| Cores | 28.7 | 26.1 | 26.9 |

With 16 million keys and 19 million entries a second, a witness with an empty disk served after 14.7 and 9.0 s without the third change, and after 1.9 s with it.

## Where each scenario stands

| scenario | runs | result | cause of the miss |
| --- | --- | --- | --- |
| `jittery` | Three whole, slow | Two held, with a flag p99 of 21.3 and 21.6 ms. The other had **43.6**. | Its cores waited long for their host. On 16 shared cores of the fast machine, ticks were late too, and it had **40** or more. |
| `eviction` | Two whole, on 16 fast cores | It held at 0.974 fresh, and had **0.934** while other tests used the same cores. | |
| `double-kestrel` | Three of 21 s, slow | All saved, and a flag p99 of 22.3 to **25.02** ms. **0.42, 0.61 and 0.76** fresh, and an apply p99 of **90 to 249** ms. | It takes 28 to 31 cores. |
| `quad-kestrel` | As above | | A witness's thread for sums takes about 4 ns an entry, and with reads and rollups it is full. So is the machine. |
| `wide-keys` | One whole, on 16 fast cores | Catching up took 2.2 s, and a replica 444 MiB. It was **0.96** fresh, and converged in **1.4 s**. | One thread sweeps and codes all keys for each rollup and checkpoint. The stale reads were not traced. |
| `thousand-box` | Three of 14 s, slow | **1, 0 and 27** of 167 floods missed, a flag p99 of **292 to 669** ms, **1.5 to 8.9** of 10 million entries saved, and **under 0.02** fresh. | The machine is full. Replicas take 22 cores, and switches 5 to 6. |
| `failover` | One of 13 s, fast | 3.0 million deliveries a second, **0.53** fresh, catching up in **9.8 s**, and convergence in **1.2 s**. | The machine was full, and other work had 6 of its cores. |
| `lossy` | One of 6 s, fast | 3.4 million deliveries, **0.02** fresh, and a flag p99 of **281** ms. | The machine is full. |
| `box-400` | One of 6 s, fast | **1.5** of 16 million deliveries, and **0.002** fresh. The flag p99 was 26 ms. | The machine is full. First threads get so few turns that they publish several ticks as one. |

An earlier run of `wide-keys`, without the third change, and in which all ticks stood still for a second, missed 9 floods. Its witness had not recovered after 31 s.

## Rooflines

These are estimates from unit costs: 3.7 ns for an add, 25 µs for a train, 0.2 µs to verify and take an update, 1.8 ns to fold a key, and 54 to 105 µs for a light tick.

| scenario | least work | measured |
| --- | --- | --- |
| `box-400` | 3.8 cores for adds, 3.2 for updates and 8 for trains. A model took 16 in all. | A quarter of the deliveries fill 16 cores. A delivery takes 2.3 µs on the first thread, of which a third is the kernel's, and no function has over a tenth. |
| `wide-keys` | 305 MiB at a replica. Sending a rollup of 40 MB to 100 replicas and folding it there takes 4.5 core-seconds, or 0.15 s of the machine. | 444 MiB, and 1.4 s to converge. |
| `thousand-box` | 5.4 to 10.5 cores for 100,000 ticks a second. | 22 cores, or 220 µs a tick. |

So `box-400` needs a path that handles a train at a time, as the steady path was rewritten for sums. That was not built.

## Smaller trials

| trial | result | kept |
| --- | --- | --- |
| Fetching the streams that a receipt names together | With 150 takers of updates, reading receipts fell from 201 and 244 millicores to 108 and 115. | Yes |
| Fetching each update's frame four ahead of its merge | No gain that stood out from the noise. | No |
| A taker of updates sleeps for 5.3 ms between turns, whatever arrives | With 125 replicas on 16 cores, three alternate pairs were 0.63, 0.80 and 0.65 fresh without it, and 0.92, 0.98 and 0.86 with it, on 1 to 1.6 fewer cores. With 200 it gained nothing. | No. It makes none of these scenarios hold, and a replica with a host of its own would apply updates later for nothing. |
| Priority inheritance on the impairer's lock, as a cure for `jittery` | A wrong guess: ticks were as late as before. | No |
