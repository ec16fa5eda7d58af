# Every replica follows the list of variables

## The problem

[Variables grow by their counts alone](growing-variables.md), so a node read their names only when a caller asked. Totals were then safer than their names. The outside checks, run by models, found these results:

- A backup from a replica lacked the variables that it had not used (bugs 4105 and 4210).
- No mark showed that two lost disks had taken a variable away, and the next one got its totals (4106, 4205).
- Grown keys and limits needed the first shard at their first use, and after each restart (4117, 4807, 4808).

A node also took the memory for a key only when its count was already saved, so one count could abort every witness at every start (4107).

## Following

| option | why, or why not |
| --- | --- |
| `backup` asks every replica for names. | It mends only the backup, and only while a replica that used the variable runs. |
| The program follows the cell. | Replicas that embed the library have marks too, and may be the only ones. |
| **The library follows it, at every replica and aggregator.** | One read, twice a second, puts the cell in every mark and every folder. |

Callers still see a variable only after they ask, since a program may mirror the totals in an array. `variables add` and `/v1/declare` also have the running replicas read the change before they answer.

A stored list may be from before a restore, which can give an added variable's place to another. A replica cannot take counts back, so until the witnesses answer it takes only the grown keys of the cluster file's variables.
That seemed harmless by itself, but left one replica with keys that the others denied (bug 6066). It now gives those keys back to the witnesses.
An added variable lies in the first shard, so it could not be saved meanwhile anyway. An aggregator takes the whole list, and replaces it when the witnesses answer.

## Memory

| option | why, or why not |
| --- | --- |
| Touch no page until it is used. | A limit on data counts untouched pages too, and a busy variable would only fail later. |
| Hold high keys in a hash table. | It is a second form of totals in every merge, rollup and image, and fills memory sooner when the keys are used. |
| **Refuse a growth for which a node has no room.** | Nothing is saved yet, so the caller gets an error. |

A node's room is its host's memory, or a lower limit of its process or control group. It sets aside 512 MiB and three times its retained bytes, or half of the limit if that is less.
These are the bytes that each key took, in one run of release 0.9.0 with a variable of 2^23 + 1 keys, one count to its last key, and a backup. Each is the larger of the mapped data and the peak of resident memory.

| node | measured | assumed |
| --- | --- | --- |
| A witness | 47 | 48 |
| A witness in a cluster with aggregators | 111 | 112 |
| A replica that publishes to it | 94, or 25 with sums | 96 |

Those runs had no counts to speak of. [20602](bugs/20602-full-variable-has-no-backup.md) has since raised the figures for a witness to 112 and 176.

A read of the register carries the number of keys, so the library asks the witnesses with no new field. The program also asks every witness and replica that has an HTTP address.

## Cost

Each replica and aggregator has one more thread, two with a folder, and sends each witness of the first shard two small requests a second. Growing a variable now needs the witnesses of the shard that gains the keys.
A program's own `declare` reaches the other replicas' marks within half a second, and until then only its own mark guards it.
Replicas later began to state their own room in each read, so that the witnesses can answer for them ([4107](bugs/4107-growth-kills-every-witness.md)). A witness that is down has no say. Nodes that share a host and have no limits each count on all its memory.
