# 400 subscribers on separate machines

`fleet-400` sends each subscriber 335 Mbit/s. Our virtual machines (8 cores each) could send about 2 Gbit/s, so a switch
could feed six hosts, and 400 subscribers need about 60 cores. I added a second tier of leaves before trying a flat layout,
on that arithmetic alone. Two tiers cannot form a cycle, and a leaf fails over with the code that a replica already had.

I expected bandwidth to be the whole problem. It was the smaller one. The result is [at the end](#the-last-figures-without-aggregators), and
[fleet-storms.md](fleet-storms.md) goes on from there with aggregators and shards.

## The first runs, with three tuning keys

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

## Without the keys

[storms.md](storms.md) has the change of design. These runs had 26 hosts, no `--set` but the trunk, and five leaves in the
first tier, except runs 18 to 20 with four. The last eight runs are [below](#the-last-figures-without-aggregators). "Traced" builds logged
each node's lateness, turn times and page faults every 100 ms. None had a false fresh answer or a false flag.

| # | prefixes | s | build | fresh | missed floods | flag p99 | apply p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 18 | 200 | 20 | Neighbours pass repairs on by unicast | 0.971 | 74 of 245 | 533 | 286 |
| 19 | 200 | 35 | The same, traced | 0.979 | 74 of 439 | 821 | 128 |
| 20 | 200 | 40 | Leaves go round a late link and copy repairs; traced | 0.997 | 0 of 504 | 41 | 11 |
| 21 | 200 | 40 | The same | 0.998 | 0 of 504 | 32 | 10 |
| 22 | 200 | 15 | The same, no trunk | 0.950 | 0 of 180 | 107 | 25 |
| 23 | 300 | 15 | With the trunk again | 0.994 | 0 of 180 | 37 | 13 |
| 24 | 400 | 10 | The same | 0.946 | 0 of 116 | 283 | 20 |
| 25 | 1,000 | 5 | The same. Saving stopped for 20 s | 0.043 | all | | 23,102 |
| 26 | 200 | 15 | Control: 2efa87b with its defaults. 428,634 wrong totals when the benchmark gave up | 0.005 | all | | 20,655 |
| 27 | 200 | 60 | 4ab2840: witnesses go on repairing | 0.995 | 5 of 762 | 228 | 14 |
| 28 | 200 | 60 | The same | 0.996 | 0 | 48 | 11 |
| 29 | 200 | 60 | The same | 0.998 | 0 | 38 | 11 |
| 30 | 300 | 60 | The same | 0.993 | 0 | 46 | 12 |
| 31 | 200 | 60 | No trunk | 0.978 | 5 | 301 | 18 |
| 32 | 400 | 60 | With the trunk again | 0.877 | 313 | 278 | 478 |
| 33 | 600 | 10 | The same; converged after 1.8 s | 0.554 | all | | 1,932 |
| 34 | 1,000 | 5 | The same; converged after 1.9 s | 0.011 | all | | 8,118 |
| 35 | 200 | 60 | The same, traced, on other machines | 0.997 | 0 | 38 | 11 |
| 36 | 200 | 60 | The same | 0.999 | 0 | 38 | 11 |
| 37 | 200 | 60 | The same | 0.999 | 0 | 39 | 11 |

**The stalls were the network's.** Run 19 showed the same shape about a dozen times in 35 s. One link, into the first tier or
out of it, fell to 85 Mbit/s for 200 ms. Frames kept coming every 6 ms, none was lost at first, and they grew 157 ms late. Other
links into the same host worked. No rule that waits for silence can see that, so a leaf now compares its newest stamp with
another leaf's, and moves. I do not know why the links do it.

**A short delay became a long one on the host.** After such a spell, 24 replicas took the backlog at once. Turns of 100 ms with
thousands of page faults followed, then longer ticks, and in one case snapshots 2 s later. Even a gap of 16 ms took 200 ms to
repair, with each replica asking 23 others and sending each its share by unicast. Now four of them fetch, and the leaf copies.

**Wrong guess.** Runs 27 and 28 had ten times the usual gaps in the sequence, because copied repairs come in no order and each
looked like one. I took that for the cause of their slow spells. The gaps went with the fix, and the spells stayed. The three
traced runs had none, so the next step is to trace until one comes, and look at the detector's work on late updates.

## Both switches at once

These runs had 26 hosts and the trunk. Each letter is another set of machines. None had a wrong total, a false fresh answer or a
false flag. Runs are of 60 s with 200 prefixes unless they say otherwise.

| set | build | switches in use | flag p99 | worst | missed floods |
| --- | --- | --- | --- | --- | --- |
| A | With stand-ins | one | 35 | 68, at the switch's death | 0 |
| A | The same | both | 27 | 56 | 0 |
| B | 92aa14b | one | 114, 53 | 487, 332 | 1, 1 |
| B | The same | both | 48, 62, 36 | 60, 97, 129 | 0 |
| B | The same, 300, 400 and 600 prefixes for 30, 20 and 10 s | both | 43, 38, 277 | 99, 49, 493 | 0, 0, 3 |
| B | The same, no trunk, 35 s | both | 501 | 807 | 17 |
| B | The same, `kestrel` for 5 s; converged after 11 s | both | | | all |
| C | 0867b7b: lateness is judged for each switch | both | 41, 25, 27 | 244, 33, 39 | 0 |
| C | The same, 400 and 600 prefixes | both | 354 | 509 | 1, all |
| D | 33172e7, 400 prefixes | both | 77 | 114 | 0 |

In the first run, every replica was stale for 200 ms after the switch died. The hosts' tunnels turned out to be TCP with BBR.
That would explain both mysteries: an idle standby's tunnels must first find their speed, and BBR shrinks its window for 200 ms every
few seconds to measure the round trip. We did not test that. With both switches in use, each link carries half and none is idle,
and the flag at the switch's death took 27 ms. It costs a subscriber a tenth more bytes, in padding, and is now the default with leaves.

The new default failed a simulator test, and rightly. A leaf judged its lateness by its least late switch, so it stayed behind a slow
link from the other. Set B shows that as stale spells of 300 ms. It now goes by the latest switch whose frames keep coming.

## Power loss needed a control

The partitions and power losses found no fault. A test that finds nothing may have no teeth, so I ran it again with `fsync`
replaced by a function that does nothing. It then lost 2,430 acknowledged publishes, and said so.

## The last figures without aggregators

```sh
tallycast bench scenarios/fleet-400.toml --hosts "$HOSTS" --host-index "$I" --key-file bench.key \
    --service-hosts 10 --first-tier 5 --set trunk_bytes=59000
```

The hosts were 26 virtual machines with 8 AMD EPYC cores each: 2 for switches, 3 for witnesses, 5 for the first tier, and
16 with 25 replicas. Their network is tunnelled through their own cores, with an MTU of 60,000 and round trips of about
2 ms. Speeds vary between machines and runs. Each column is one run; other prefix counts are edits of that one key.

**Except in the column marked "no trunk", frames shared datagrams of up to 59,000 bytes on the way to a leaf.** Leaves sent
ordinary datagrams to replicas. In the columns marked "leaves", the scenario's fault is replaced: every 2 s one leaf is dead for 1 s.

| prefixes in a tick | 200 | 200 | 200 | 200, leaves | 200, leaves | 200, no trunk | 400 | 600 | 1,000 (`kestrel`) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Seconds; a switch is lost at 30 | 60 | 60 | 60 | 50 | 50 | 35 | 20 | 10 | 5 |
| Million entries a second | 8.1 | 8.1 | 8.1 | 8.1 | 8.1 | 7.9 | 15.9 | 22.2 | 27.9 |
| Wrong totals, false fresh answers, false flags | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Floods that some subscriber missed | 0 of 762 | 0 | 0 | 8 of 633 | 0 | 190 of 439 | 137 of 245 | all | all |
| Flag p50, ms | 21.4 | 21.3 | 21.4 | 21.5 | 21.3 | 22.7 | 23.9 | | |
| Flag p99, ms | 29.2 | 26.7 | 27.5 | 187 | 41 | 1,473 | 479 | | |
| Worst flag, ms | 35 | 65 | 90 | 1,177 | 53 | 1,705 | 556 | | |
| Apply p50, ms | 4.5 | 4.4 | 4.3 | 4.3 | 4.3 | 5.9 | 4.9 | 6.2 | 272 |
| Apply p99, ms | 9.7 | 8.6 | 8.8 | 8.1 | 7.6 | 539 | 90 | 2,096 | 15,369 |
| Acknowledgment p99, ms | 19 | 16 | 17 | 14 | 13 | 184 | 35 | 1,352 | 15,068 |
| Fresh share | 0.9991 | 0.9993 | 0.9994 | 0.997 | 0.9986 | 0.773 | 0.967 | 0.728 | 0.007 |
| Converged after, ms | 7 | 7 | 6 | 6 | 6 | 13 | 6 | 2,010 | 2,512 |
| A subscriber's cores | 0.09 | 0.09 | 0.08 | 0.09 | 0.09 | 0.12 | 0.13 | 0.19 | 0.22 |
| A subscriber's Mbit/s, with padding | 414 | 412 | 412 | 419 | 420 | 427 | 631 | 771 | 683 |
| Clock error, ms, at most | 4.2 | 4.3 | 4.4 | 3.8 | 3.8 | 3.0 | 2.2 | 1.8 | 2.0 |

The build was 5c5bd2d, in which a replica took over from a dead leaf. Times between machines are uncertain by the clock error, which is as large as the median apply time.

## What gave

- **At 200 prefixes, single links.** The tunnels are TCP, and now and then one slows to 85 Mbit/s for 200 ms. The leaves below it
  move after about 10 ms. About one flag in 1,000 then takes over 50 ms.
- **At a leaf's death, the slowest hosts' cores.** Their replicas hold the whole stream while they repair the gap. In one death of 48,
  a host stayed behind for a second and missed floods. Others took flags to 53 ms.
- **From 400 prefixes, or without trunks, the same cores.** A flag counts when the last of 400 replicas has it, so the slowest host
  decides. Three runs of slightly earlier builds at 400 prefixes had a flag p99 of 38, 77 and 354 ms.
- **From 600, the fan-out.** The stream is 335 Mbit/s at 200 prefixes and about 570 at 400. One pair of machines carries about 450, and
  one machine sends about 2 Gbit/s. Totals end exact, but the backlog takes more than the promised second to cross the network.

## Partitions and power loss

`tests/hosts/watch.py` publishes through every replica's HTTP call while you inject faults. It checks fresh reads all
along, and at the end that each publish is in each replica's totals once, or not at all if it was refused. These runs had
five machines (three witnesses, two switches, a replica on each) and a sixth for the client. A power loss killed a
virtual machine's processes and dropped its unsynced writes; the disks' own caches were not tested.

| run | saved | of those, lost or doubled | refused | of those, applied | unknown (applied) | fresh reads | false |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Six partitions, two of them one-way; power lost at one witness, and three times everywhere | 34,206 | 0 | 3,872 | 0 | 42 (33) | 12,027 | 0 |
| Disks held to 300 operations a second; power lost three times everywhere | 3,603 | 0 | 655 | 0 | 24 (3) | 6,680 | 0 |
| Control: `fsync` disabled; power lost once everywhere | 3,433 | 2,430 lost | 229 | 0 | 6 (0) | 1,280 | 575 |

All replicas agreed at the end of each run. In each of the first two, one restart had the replicas' folders emptied, and
in the second another had one witness's folder emptied. These runs had no leaves.
