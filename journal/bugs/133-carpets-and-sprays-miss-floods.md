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

`spray` and `kestrel-margins` nearly fill the machine. In `spray` the ticks themselves are cut 190 ms late or more at the 99th percentile, and we have not traced why.

## Fix

The meter of 0.5.0 ended the misses of `carpet` and `box-400`. The rest is open. What is left to try is a meter whose keys are divided among several threads. Lists already go out in ranges of subjects, but sums,
the survey and the health of the signals would have to be shared.

## Test

`tests/open` runs the first carpet of `big-carpet`, and expects it to fail.

## Cost

None.
