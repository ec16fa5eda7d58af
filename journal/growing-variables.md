# Variables grow by their counts alone

## The problem

A variable could be added or grown only in a stopped cluster, by copying every total into new folders. So an operator who ran out of spare keys had to stop 400 hosts.
The frames' key, the topics, the shards, a rollup's segments, the witnesses' files and every array depended on the variables' sizes.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| A variable is a list of extents, each with its own topics and shard, which witnesses agree on | It regroups the switches' topics. A witness that was away needs the extents to recover, and must recover to read the register, so they would also be in every log, snapshot and backup. |
| Each node restarts itself with the new layout | A program that embeds a replica cannot, and nodes that differ meanwhile still need all that follows. |
| Witnesses log a size before they admit its keys | It is a second thing to save, repair and fence, beside the updates. |
| Every array has the address space for 2^26 keys | An adder alone would map 4 GB, which a program that locks its memory would have to back. |
| **No size is agreed on. A node makes room when a count needs it.** | A key that has had no count is zero, whether or not a node has room for it. So the size is no part of the state, and there is nothing to miss while away. |

The layout never changes, because it has a place from the start for all that can come: a variable's last topic is open at its end, and there are 256 catch-all topics. Decoding already checked each block against a range.
Now a block that fails is tried against the open range, and the node grows. The kernel moves the pages with `mremap`, so only the variables after the grown one are copied.

Only names need agreement. They are one cell of the register. At first a node read it only when its caller asked, which [proved wrong](followed-variables.md). The prefixes need not even that, since their log names their keys.

## What had to change with it

| what | why |
| --- | --- |
| A rollup's head states its sender's sizes, and a replica renumbers its pages. | Witnesses grow at different moments, and one that restarts has room only for the totals that are not zero. |
| A witness finishes its cut before it grows, and a replica begins its snapshot again. | Both walk the segments by number. |
| In a signal, a sum's key is 2^26 plus its position. | It followed the variable's keys, so one node's sum would have been another's new key. Inside a tick it still does, since the sort's passes follow the highest key. |
| A tick with an added variable has a manifest, even in a cluster of one topic. | A replica that lists its topics would otherwise fetch each of those updates as a repair. |
| Observers see only the keys that their replica has learned of. | A program that mirrors totals in an array would write past its end. |
| After a restore or an accepted loss, a new variable takes a place that has no totals. | The totals can outlive the list of names. |
| An adder's table for overflow is a chain of extents. | Two threads use it with no lock, so it cannot move. |

## What failed

The first version gave a sum its new key in only one of the three ways in which a record is made. A light or long sum then passed for a grown key: it was never flagged, and a host with no traffic was banned.
The history checker found that before any release. Every test had used sums that were large and within one bin. The key is now changed in one place, after all records are made.

## A second reading

It found one wrong answer. A C program dropped the flag of a key that it had not yet learned of, and an alert is told only as it starts. So `tallycast_is_over` stayed false for that whole flood, even after a refresh. Growth now notes the active alerts.

The rest held on real processes, with and without aggregators. The prefixes grew from 3 to 50,003 under a flood on a sum, while a replica and a witness were down. Flags and totals were right, and totals stayed so through restores from before and after the growth, a reshard and a renumbering.
Hosts in new prefixes were banned like those in old ones. The commands and Python worked over TLS, and refused a replica that they could not verify.

These times are from one replica and three witnesses, on a machine with 32 cores and a load of 53.

| what | ms |
| --- | --- |
| The longest publish to another variable, with no growth, in three runs | 14, 11, 13 |
| The same while a variable grows from 64 to 2 million keys | 16, 234, 18 |
| The same from 2 to 2.2 million | 37, 21, 51 |
| The median read of one key by HTTP, plain and over TLS | 0.11, 0.13 |
| The same by the Python module | 0.08, 0.09 |
| The median publish, one after another, in all four ways | 10 |

The tests of images, the switch and an outage are as strict as before. The switch's has 7,900 topics since the 256 catch-all ones now count toward 8,192 groups.
The cases of "no room" went with that refusal, but no test now reaches the one that replaced it in `PrefixTable::plan`, at 2^26 keys.

## What is left

- All new keys go to the last shard, and new variables to the first. `reshard` divides them anew.
- A replica that lists its topics cannot read an added variable.
