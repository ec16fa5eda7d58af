# 133. Large carpets and sprays miss floods (also 134 and 143)

Status: partly fixed

## Found by

A reading of the project's records, by a model.

## How it showed

On 0.4.0, `carpet` missed most of its floods with half of the cores idle. These runs are of 96315e8, on 32 EPYC cores that ran nothing else. The host was busy during the first of each.

| scenario | floods missed | flag p99 in ms | worst flag in ms | cores used |
| --- | --- | --- | --- | --- |
| `carpet` | 0, 0, 0 | 35, 29, 27 | 81, 36, 52 | 12 |
| `big-carpet` | 13, 5, 0 of 40,245 | 109, 109, 99 | 145, 166, 144 | 14 |
| `spray` | 141, 2, 2 of 511 | 691, 351, 189 | 723, 517, 570 | 25 to 28 |
| `kestrel-margins` | 0, 0, 0 | 36, 32, 32 | 89, 43, 78 | 30 |

## Cause

A big carpet brings 500,000 records in each tick, and a meter has one thread. In a profile on a shared machine that thread was busy all of the time as a carpet began, over half of it in
adding records to cells, while the switches' fast threads were busy for half to three quarters of theirs. In a run of 9 s, the aggregators' sockets dropped 70,000 datagrams.

The rest of this section was measured on a shared machine, with `big-carpet` shrunk to its 50 ingresses, one subscriber and one aggregator.

- The flags are late because of how a carpet begins. In one profile the meter spent 30 ms on the records that take the keys to their limit, and then 30 ms on raising 10,000 flags. About 13 ms of
  that was in the kernel, growing the heap and the list. The aggregator's own book of alerts is on the same thread.
- The meter took its own pause for skew between the ingresses, since it dated each by when it read the signal. A skew over 30 ms wakes all resting keys, which is five times the carpet's records. One of two traced runs
  showed a skew of 39.5 ms as the carpet began, and went on to lose 15% of its signals. The other reached 28 ms, and lost 2%.

`spray` and `kestrel-margins` nearly fill the machine. With `spray` shrunk to four ingresses, one that is sprayed with 44,000 keys a tick kept its fast thread busy for about 0.35 of a core, and one with 5,000 for 0.06.
That makes 14 and 24 cores in the full scenario, before the exact lane. With cores to spare, ticks were 0.3 ms late at the 99th percentile and no flood was missed. On one core they were 7 and 9 s late, and 89 and 58 floods were missed.
So the late ticks look like a full machine. A late tick also brings the traffic of all that it skipped.

In a third run on one core, a patched build logged each report of the nodes' monitors. None stated a sure rate while floods were missed: each said that detection was blind, with `no_signals`, `silent_ingress` or `late_signals`.
But the real-time threads starved the two monitors, which made no report for 4 and 7.6 s. So on a host that full, only a node's silence tells within 2 s.

## Fix

The meter of 0.5.0 ended the misses of `carpet` and `box-400`. Skew now leaves out the time that a signal lay in the meter's socket. Lateness still includes it.

The floods that `big-carpet` missed were the lone ones beside a carpet. A trace of each round showed that a meter which drops frames made more work for itself in two ways. The repeated heads of its lost ticks counted as a skew of 34 ms,
which woke every resting key. And a key whose rate the loss had thinned under its limit stayed awake. It then took under a tenth of the frames. Heads now count as lateness only, and a key rests for as long as it counts as over.

In 0.8.0 the meter is [divided among threads](../divided-meter.md), and [a spray's backlog gives way](../spray-gives-way.md). On a fast machine, one run of each scenario had no flag later than 42 ms.
These whole runs of 80293812 were on an older, quiet one, where `kestrel-margins` takes 28 of the 32 cores. None missed a flood or raised a false flag. The late flags are still open.

| scenario | flag p99 in ms | worst flag in ms |
| --- | --- | --- |
| `carpet` | 25, 23, 23 | 25, 24, 24 |
| `kestrel-margins` | 31, 32, 31 | 39, 39, **51** |
| `big-carpet` | **54, 55, 60** | **70, 71, 84** |
| The same for 9 s, with 2,500 prefixes through all 200 ingresses | 36, 34, 35 | **69, 63, 70** |
| `spray` | 34.9, **35.0, 36.0** | **78, 64, 62** |

For 0.9.0, short single runs on a shared machine had worst flags of 42 ms in `big-carpet` (9 s) and 35 ms in `kestrel-margins` (6 s), and missed nothing. No change was aimed at either, so that is probably the machine.
Profiles of `big-carpet`, and of `kestrel-200` with a limit for hosts, were flat. Adding records to cells took 9% of the first, and no function of ours took over 1% of the second.

## Misses under `full`

A reading of the meter for 0.7.0 found two ways to miss a flood with nothing reported. `lost_signals` went by the mean of about a second, in which one lost tick is 1%, and the heads that are repeated were taken to bridge such a gap.

- When all ingresses lose the same tick, a flood that is too thin at each to be in a head loses half of a window. With 64 simulated replicas, none flagged 1.15 times the limit, and the one that was asked reported nothing.
- A head has room for eight records, so one lost tick of one ingress does the same to the rest of a carpet.

A head now states the largest record that it leaves out, and each round tests its own loss against the mean. What either could have hidden is reported as `lost_signals` for a second. The floods are still missed.
Adding it to the shortfall was rejected, because that would keep alerts from ending under lasting loss. `BurstLoss` in `tests/unit/detect` and `LostTicks` in `tests/sim` each fail without the fix.

The benchmark does not record weaknesses, so its misses in `spray` and `big-carpet` have not been compared with `status` at full size.

## Test

`tests/open` runs the first carpet of `big-carpet`, and expects it to fail. `Reception.TheMetersOwnPauseIsLatenessButNoSkew` fails without the change to skew. `Reception.TheHeadOfALostTickIsLatenessButNoSkew` and
`Detector.InACrowdAFloodThatLostFramesTakeUnderItsLimitIsStillMeasuredOnlyAtTimes` fail without the changes to resting.

## Cost

None was seen. These runs alternated ea096d1 with the same code and the change to skew, on 32 EPYC cores that ran nothing else. The host was busy during the first run with the change, and the second without it.

| | floods missed | flag p99 in ms | worst flag in ms |
| --- | --- | --- | --- |
| `big-carpet`, before | 19, 31, 14 | 143, 136, 104 | 158, 160, 169 |
| `big-carpet`, after | 18, 2, 11 | 173, 106, 117 | 252, 157, 163 |
| `carpet`, before | 0, 0, 0 | 34, 37, 38 | 59, 109, 79 |
| `carpet`, after | 1, 0, 0 | 50, 35, 33 | 215, 77, 76 |

These runs alternated 0.5.1 with a traced build that had the changes to resting, on the same kind of machine.

| `big-carpet` | floods missed | flag p99 in ms | worst flag in ms |
| --- | --- | --- | --- |
| before | 19, 11, 1 | 152, 107, 100 | 164, 135, 169 |
| after | 0, 0, 1 | 110, 104, 97 | 126, 120, 99 |
| after, and with later frames giving way | 0, 3, 0 | 107, 113, 97 | 109, 153, 97 |

## Tried

For the last row, a meter that had been behind for 60 ms dropped all but a signal's first four frames once they had waited 10 ms. Its queue fell from 60 to 14 ms, but it then took only a sixth of the frames,
since it read all of them. It missed no fewer floods, and could starve a second carpet, so it was not kept. The ordinary traffic of this scenario alone takes over half of the meter's thread, at about 55 ns a record.

We let every key of a crowd rest from the moment that it rises, and made the turns for noting ingresses follow the size of the list within a round. As a carpet began, `meter_benchmark` took 3.5 to 4.2 times
a bare add with both, and 3.5 to 4.7 without, in four runs each. The shrunk scenario flagged in 80 and 106 ms at the 99th percentile, against 88 and 98. That is within the noise, so neither was kept.

A trial build kept no book of alerts at the aggregator, reserved 14,000 tracks and had its heap in huge pages. In the shrunk scenario its 99th percentile was 136, 96, 48 and 108 ms. With the change to skew alone it was
73, 76, 98 and 93, and before that 65, 90, 98 and 102. Other work kept 30 of the 32 cores busy, so these runs show no gain for either.

## Later

Late ticks now send fewer keys ([bug 4037](4037-carpet-fills-machine-hides-most-floods.md)), and a node that makes no report says that it is blind ([bug 4022](4022-fast-thread-waits-for-memory.md)). The full scenarios were not run again.

In 0.11.0 a carpet's alerts [cost almost no real time](../carpets.md), and a spray's light adds are not sorted. `big-carpet` is still late, since one meter must add 500,000 records in each tick before any key can rest. Adding to cells is over half of its time as a carpet begins.

With [less fresh memory](../fresh-memory.md#at-full-size), single shortened runs of `big-carpet`, `spray` and `kestrel-margins` missed nothing, and no flag took over 40 ms. They were not repeated, or run whole.
