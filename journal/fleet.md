# 400 subscribers on separate machines

`fleet-400` sends each subscriber 335 Mbit/s. Our virtual machines (8 cores each) could send about 2 Gbit/s, so a switch
could feed six hosts, and 400 subscribers need about 60 cores. I added a second tier of leaves before trying a flat layout,
on that arithmetic alone. Two tiers cannot form a cycle, and a leaf fails over with the code that a replica already had.

I expected bandwidth to be the whole problem. It was the smaller one. [fleet.md](../docs/fleet.md) has the result.

## Every run

`smoke` on three 2-core machines passed first: flag p50 16 ms, p99 70, fresh 0.995, clock error 0.7 ms, ordinary datagrams.
In all runs below, frames shared datagrams of up to 59,000 bytes on the way to a leaf. None had a false fresh answer or a
false flag. Runs of 60 s include the switch failure. Times are in ms.

| # | hosts | prefixes | s | change | fresh | missed floods | flag p99 | apply p99 | clock error |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 22 | 200 | 10 | Both switches in use, batch 1, patience 200 | 0.004 | 116 of 116 | | 18,408 | 2.5 |
| 2 | 22 | 100 | 6 | Patience 1,000 | 0.249 | 64 of 64 | | 3,456 | 1.9 |
| 3 | 22 | 100 | 6 | One switch in use, batch 2 | 0.993 | 0 of 64 | 45 | 15 | 1.6 |
| 4 | 22 | 200 | 6 | The same | 0.195 | 64 of 64 | | 2,755 | 2.7 |
| 5 | 22 | 200 | | Grace 50, 1,000 repairs a second, patience 500 | Not ready in 30 s | | | | |
| 6 | 22 | 200 | 60 | 8,000 repairs | 0.154 | 714 of 762 | 1,160 | 1,725 | 5.0 |
| 7 | 26 | 200 | 15 | Fewer trains, snapshots limited, newer build | 0.906 | 53 of 180 | 95 | 363 | 2.7 |
| 8 | 26 | 200 | 60 | Grace 400, 20,000 repairs, patience 1,000 | 0.904 | 386 of 762 | 1,127 | 488 | 4.6 |
| 9 | 26 | 200 | 60 | Grace 100 | 0.942 | 65 of 762 | 1,026 | 238 | 4.5 |
| 10 | 26 | 200 | 60 | Folders in memory | 0.930 | 135 of 762 | 831 | 287 | 4.5 |
| 11 | 26 | 200 | 60 | On disk; the first tier on hosts of its own | 0.968 | 17 of 762 | 1,032 | 97 | 4.6 |
| 12 | 26 | 100 | 60 | The same | 0.993 | 1 of 762 | 110 | 15 | 4.5 |
| 13 | 26 | 300 | 10 | The same | 0.946 | 74 of 116 | 1,094 | 394 | 2.1 |
| 14 | 26 | 200 | 60 | Newer build | 0.981 | 31 of 762 | 601 | 62 | 4.5 |
| 15 | 26 | 400 | 10 | The same | 0.737 | 116 of 116 | | 1,098 | 1.9 |
| 16 | 26 | 1,000 | 5 | `kestrel` | 0.007 | 51 of 51 | | 3,869 | 2.3 |
| 17 | 37 | 200 | 60 | Other machines; 5 leaves feed 6 each, 15 replicas a host | 0.791 | 196 of 762 | 1,023 | 495 | 4.1 |

Three runs ended with wrong totals: 3 replicas in run 1, one in run 8, and all 400 in run 16. The keys that I looked at
were too low, as at a replica still behind when the benchmark's 15 s ran out. I did not see whether they would have caught
up. Three more attempts never started, through my mistakes on the command line.

## Repair fed itself

In run 4 a witness's host tried to send 3.2 Gbit/s, in 230,000 packets a second. The witnesses served 3.3 million repairs,
while the replicas saw only 8,141 gaps in the sequence. Most of what was asked for was late, not lost. After 12 ms without
receipts a replica fetches a vector, and 1 ms later asks for all that it lacks. So do the other 24 on its host, over the
link that was already late. On one machine this never showed, because there is no shared link to fill.

Using both switches was worse (runs 2 and 3, though the batch changed too). My explanation, not tested: a receipt through
one switch overtakes updates through the other, and they look lost.

The grace counts from a stream's last advance, so a stream that is late but moving is never repaired. 400 ms did worse
than 100. A low limit on repairs broke start-up, where a replica repairs up to 32,768 heartbeats before it would take a
snapshot. All three are keys and not defaults, because the defaults are what keep the 20 ms bound under real loss.

## A leaf's cost was its sends

In run 6 the leaves made 4,900 sends a second to each port, and some took 80% of a core and dropped frames. They were saving
padding on bytes that never left the host. With the most padding allowed, sends fell to 1,600 a port and a leaf to 37% of
a core (with 20 ports, down from 25). A subscriber receives about a fifth more bytes.

## Wrong guesses about the stalls

- **Checkpoints.** Stalls in run 9 came about every 3.5 s, as checkpoints did, mostly below one witness's host. Folders in
  memory changed nothing. Moving the first tier off those hosts did help, in one run against three.
- **Paused machines.** In run 14, a real-time thread on each host never overslept by 30 ms.
- **Too many replicas on a host.** Run 17 had fewer and was worse, but it also had a wider tree and other machines.

The next thing to try is repair by host: one replica fetches what the leaf missed, and its neighbours ask it. Peers are now
chosen at random, so a host's link carries each repair once for every replica on it.

## Power loss needed a control

The partitions and power losses found no fault. A test that finds nothing may have no teeth, so I ran it again with `fsync`
replaced by a function that does nothing. It then lost 2,430 acknowledged publishes, and said so.
