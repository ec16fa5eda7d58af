# The witnesses say which key a prefix has

This replaces the claims of [changing-prefixes.md](replaced/changing-prefixes.md) and [renumbering.md](renumbering.md). It ends
[1445](bugs/1445-ingress-off-during-a-restore.md), [1354](bugs/1354-refused-ingress-still-signals.md) and [148](bugs/148-spoilt-claim.md).

## The problem

A key's meaning lived in a file that was copied to every host. Sums in the variable `key-claims` imitated agreement on it, with bids, pledges, claims and marks for returns,
in about 850 lines. Two dead rivals could still block a key. A restore undid the claims but not the hosts' files, so an ingress that had missed it saved and signalled
one prefix's traffic under another. Three attempts at that were undone, because they lost counts or hid floods (1481, 1482, 1491, 1492).

## Options

These were reasoned about, and only the chosen ones were built.

| question | option | verdict |
| --- | --- | --- |
| Where is the map? | In shard 0 | A shard that is restored or lost alone would have totals from one time and meanings from another. |
| | **Each shard has its own keys'** | A new prefix takes the lowest free key, so two callers that add the same one meet in one cell. The price is that a change over several shards is not atomic. |
| In what form? | One cell with the whole state | 500,000 additions are 4.5 MB, which is past a cell's limit, and each change would send it all to every node. |
| | **A log, with a small head that names its pieces** | One swap appends any amount, and a follower fetches the head and the new pieces. |
| What does a starting replica hold back? | Only added prefixes, if the history has changed | It needs a second store in the publisher. A replica with an empty folder also cannot know which listed keys 0.3.0 has reused. |
| | **All of a shard's counts, until it has read that shard** | The publisher simply has no room, as under overload, so the holding flag and a clean stop cover them (1481). The read needs no aggregator. |
| How do counts move? | Save them and restart the node in place | Nothing would have to forget a key, but inputs would close for a moment, and the counts for a shard that is down would be lost. |
| | **Stop the inputs between two reads, end the tick, and move what is held** | The meter, the alerts and the peaks must then forget a key whose name has changed. |
| What do signals carry? | The history, or a digest of the map | That judges all keys together, which was the fault in 1482, 1491 and 1492. |
| | **Six bytes for each record of an added prefix** | A record with no label has the name 0, so the two sides need not agree on which keys are added. |
| Who imports the old files? | The first replica whose file has every claimed key | A lost file would keep the cluster from ever starting. |
| | **The first replica, which reserves the claimed keys that it cannot name** | A later file, or a plain `add`, gives such a key its prefix back if the hash fits. |

## Wrong guesses

- We first judged an old file shard by shard. A copy that had diverged in shard 1 then still retired a prefix in shard 0, and hid the right copy's lines. The claims of all its keys now judge it.
- We assumed that an aggregator needs only its own shard. Each one meters all keys, so it reads the other shards through a node that reaches them.
- A node used to refuse to start if a rule named an untracked prefix. But its folder may be older than its rules, and a restore can take the prefix away, so that would have stopped every node. It now applies the rest, and reports the rule.
- The first call for changes took the API token. That would have let a token hide any flood, which it could not before, so the call is signed with the cluster key.
- The first read of a run named the cached version, to spare the transfer. Versions recur if folders are put back by hand, so it now always fetches the head.

## Numbers

One run of the quick build, with a million listed /24s, four shards, three replicas and four aggregators. The machine's 32 cores had a load of about 90 from other work, so these are upper bounds.
Each is the command's time until all seven nodes used the change.

| change | seconds |
| --- | --- |
| Add one | 0.55 |
| Add 500,000 | 8.3 |
| Then retire 300,000 | 5.8 |
| Then add one, three times | 2.9 to 3.3 |

The cache was then 7.2 MB. Each change builds the table, the rules and the matcher anew, which is why the last row is slow.

## Found by a second reader

| fault | mended by |
| --- | --- |
| A restore took away an added prefix whose group had a high limit. Its hosts were then banned at the enclosing prefix's limit. | A proof is upheld by the rule for the banned address, which is the tracked prefix's whenever the rules fit. |
| A replica that missed a restore stays ready, with more changes than the others. So `prefixes add` counted it among those that use a change, and `check` took its list. | Both go by the history's generation. That is known only for replicas, and for the first shard. |
| A list of four million prefixes ended in status 3 and "no answer", though it can never be sent. | The command refuses more than 32 MiB. |

The same runs found three faults in the [orders](orders-in-the-register.md). A ban was lifted for good while its prefix waited for a later change file. With the actors' folders lost,
resharding suspended every ban by hand, and a backup of an earlier release put lifted ones back in force.

Each of 200 prefixes had a packet size of its own, so that a total with another's traffic would show. None did through rival adds, killed witnesses, restores that a replica and an aggregator missed,
and a loss that was accepted in one of three shards. Two overlapping adds of 900,000 prefixes took 1,400,000 keys.

## Counts from before the first read

Holding counts back by key was not enough. A replica started on an empty folder while the witnesses and the other replica were paused, and got ten packets. Four for an added /25 were saved
under its /24, three for an added prefix with nothing around it were lost, and two for a retired prefix were saved under it. A folder from before the changes does the same, since a key's counts cannot be split.

| option | verdict |
| --- | --- |
| Count nothing until the first read | Floods would go unseen while the witnesses are down, and the other prefixes' counts would be lost. |
| Wait briefly for the witnesses, or borrow a copy at every start | That shortens the window, and does not close it. |
| Drop the held counts of the keys that turn out to have changed | It loses the enclosing prefix's own traffic. |
| **Keep the counts by address too, withdraw them at the first read, and add them again** | It is exact up to a bound. Once the table is confirmed it costs one branch for each packet. |

Samples that wait for an exporter's owner are set aside under a key that stands for their address. The first read of any shard now also asks the others, for up to half a second each.
Otherwise the /24's shard could publish its counts a moment before the /25's was read.

Bugs 1491 and 1492 were tried again with real processes, in one and two shards and with and without aggregators. After `accept-loss` the refused replicas kept the ban, banned a second
flood at another added prefix, and saved every packet in the other shard. `tests/cluster/test_unread_keys.py` has both checks.

That test first sent its flood from the thread that also stopped nodes and asked for their status, and with a load of 150 on 32 cores it saw an unban in 2 runs of 16. We took that for a pause of the flood, and did not measure the pause.
With a thread of its own for the flood, and the same linger, it passed 24 runs of 24 at a load of about 240.

## What is left

- A starting replica whose copy lacks an added prefix still counts it for the enclosing one past 131,072 addresses, or while only the enclosing one's shard answers.
- If all three of a shard's folders are lost and no backup is taken from a running node, its added prefixes go with its totals. Each node lists them in `lost-prefixes.txt`.
- Keys that 0.3.0 reused keep an origin, which answers subtract. Whether the totals still hold it is now judged once, at the import. If that cannot be told, the prefix starts from zero.
- Old files that differ only in what they retire leave no claims, so the first to be imported holds.
