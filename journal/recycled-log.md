# A log is written over an earlier one, past the page cache

## The problem

A witness appended to a file and called `fdatasync`. Each append changed the file's size, so each sync also committed the file system's journal. Each byte was copied into the page
cache, and each checkpoint freed 128 MiB of pages and extents. In a model of the whole cluster, a recycled file with `O_DIRECT` saved 0.35 core, and took the p99 of acknowledgments from 50 ms to 20.
An append also rewrote the last page of the one before it, so a device that tears a sector could harm records that were synced.

A recycled file has no end. Behind the last write, and in any block of a torn one, lie whole records of an earlier log, with right checksums.

## Options

| option | verdict |
| --- | --- |
| Fill each file with zeros first. | It writes everything twice. Not built. |
| Mix the log's number into each record's checksum. | Records are made before their log is known, so each write would walk them again. The number would come from the first record, which may be the damaged one. Not built. |
| A head before each write, with the number from the file's name, its offset, and a checksum of the whole write. | Built. It needs nothing from the file's first block, and the log's thread does the work. |
| A random salt for each file. | Damage to the salt hides all that follows. Numbers are enough if a witness reuses only files that it wrote since its start, since they rise within a run, and a restore can repeat them. |

The write's checksum is a CRC-64, so that it has no structure in common with the records' CRC-32.

Two things came out of thinking through the tears, before any test ran. A torn first write can destroy every head of a short file, which then passes for a log of version 4, and an old Synced record in it would prove
damage. So Synced no longer carries a size, and heads alone prove what was durable. And a hard link to a log, as `restore` and `cp -al` make, is a copy that recycling would overwrite, so such a file is deleted.

## What it gained

Alternate runs of 8 s, with 40 replicas and 16 million entries a second, on 16 cores and a disk that were shared with builds:

| | ack p99, ms | three witnesses, cores | those as a share of all cores |
| --- | --- | --- | --- |
| Appends | 1,191, 30, 21 | 1.14, 1.29, 1.14 | 17%, 19%, 20% |
| Recycled and direct | 11, 20, 21 | 0.91, 1.19, 1.21 | 17%, 17%, 17% |

The first run with appends saved only 14 million. The noise is as large as the gain, and each witness's first two logs, which are new files, fill much of so short a run. Two runs each of `kestrel-200` said nothing:
the window collapsed in all four, with an ack p99 of 1.3 and 3.8 s before, and 1.5 and 5.4 s after. The witnesses took 1.24 and 1.10 cores before, and 1.05 and 0.93 after.

Eight idle replicas, with the witnesses on an ext4 of their own, one run each:

| | written by a witness, GB a day | reaching the device for each witness, GB a day |
| --- | --- | --- |
| Appends | 32 | 94 |
| Direct, in a new file | 29 | 167 |
| Direct, in a recycled file (of 1 MiB, to get there soon) | 33 | 37 |

## What it costs

- The logs always take twice `witness_log_bytes`, which was only the peak before.
- A write takes at least 4 KiB of the log. An idle witness of that cluster writes a checkpoint every 6 minutes, where it took hours, and leaves its new files behind after 12.
- A damaged or torn write is dropped whole, where its first records used to be read.
- A torn write whose head is missing looks like the end, and no longer counts in `damaged_files`.
- A copy of a running witness's folder can look damaged, if the writes overtake the copying. It is then mended like any other.

## Tests

`tests/sim/log_rules_test.cpp` tries every way in which up to four blocks can be old, new, zeroed or garbled, and has six mutants. Every seed now recycles files and tears by blocks.
The tests of the files passed on ext4, btrfs, overlay, tmpfs and ramfs. No real power was cut.

At first the simulator counted heads and padding towards a log's size. That moved the checkpoints, and with them all later draws. `FarAndNarrow` (a witness, 500 ms away) then needed two snapshots, and
`FarConvergence` with seed 108 took over its second. Neither was traced. The simulator counts only records again, so those plans run as they did, but they are close to their limits.

## The idle cost, which is not solved

The aims were 0.15 core and 1 GB a day for eight idle replicas. On a busy machine they take 0.6 to 1.1 cores, before and after.

| thread | cores, of 0.77 | wake-ups a second | cause |
| --- | --- | --- | --- |
| The switches' exact lane | 0.20 | 1,600 | Three witnesses send Progress every 2.5 ms, to 11 ports. |
| The replicas' exact lane | 0.20 | 8,300 | The same |
| The witnesses | 0.15 | 4,100 | The same |
| The replicas' ticks, and the switches' fast lane | 0.13 | 2,300 | Ticks of 10 ms |
| The logs | 0.05 | 1,100 | About 90 syncs a second each, for heartbeats |

Progress is what proves freshness within 20 ms, and shows a dead switch within 7.5 ms, so it cannot simply be slowed. I tried sending the three witnesses' Progress at the same instant of one switch's clock. The replicas woke
8,000 and 8,200 times, against 8,400 and 9,500, and the cores did not fall beyond the noise. The witnesses use two switches, and a switch sends its first frame at once and then rests, which probably splits the three again. That was dropped.
What remains is for a replica to sleep through Progress, and to read its socket when someone asks for its freshness.

The bytes are heartbeats. Each is a numbered update, which must be saved, and a sync writes at least a block. 1 GB a day is three syncs a second. Holding heartbeats back for that long would pass the 80 ms that a fresh answer
allows for saving, and the publishers' patience. Heartbeats in the same tick of the common clock, with one sync and one seal for all, would give 7 GB (est.). Below that, a heartbeat must stop being an update.
