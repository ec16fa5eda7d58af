# Renumbering instead of reusing keys

## The problem

Release 0.3.0 made room for new prefixes by giving them the keys of retired ones while the cluster ran
([changing-prefixes.md](replaced/changing-prefixes.md)). It wrote the key's total into the change file as an origin, and subtracted that in
answers. Each of these then gave a wrong result:

| input | result |
| --- | --- |
| A replica is cut off, or the switches are down, while it holds counts for A. A is retired and B is added. | The counts arrive after the origin was read, and are B's for good. |
| Two change files have equally many lines. | The test that all nodes were in step passed, since it compared only that number. |
| A key is reused, and the totals are then lost. | The claims no longer fit their origins, so no replica ever started again. |
| A had a flood. | Peaks, metrics and suggested limits named B for it. |

Ended alerts, the attack tracker and the actions had each already needed a guard of their own. Everything that holds a key is a
place for this fault, and that includes datagrams on their way and the spool of a replica that is switched off.

## Options

Only the last was built. The others were dropped for the reason beside them, and none was timed.

| option | verdict |
| --- | --- |
| Wait until every replica reports that its last counts for A are saved | It cures the first row only. A killed replica's spool can still bring counts, and every cache still needs its guard. |
| A generation in each entry or frame | It is exact, but witnesses and aggregators would have to know prefixes, and every update would pay for a rare event. |
| Zeroing the key with a negative update | Late counts still land on B, and totals would go backwards. |
| Growing the variable while it runs | Its size decides each key's topic and shard. |
| Never reusing, and nothing more | Churn uses the cluster up. |
| **A new numbering, made while the cluster is stopped** | Chosen. |

A numbering has its own schema, so the test that already keeps two clusters apart rejects every frame, spool, folder and change
file of the old one. No cache needs a guard, because no process sees two numberings. The schema has a counter as well as the list's digest:
adding and retiring one prefix leaves the same list, and the old change file would otherwise have fitted it.

The price is an outage, once for each 4,096 additions or a sixteenth of a long list. In return the list can grow without limit, and adding
no longer needs every replica to be running. The command shares everything but the mapping of keys with `reshard`.

## Kills, and two commands at once

`reshard` wrote its draft under a fixed name before it took any lock, and removed it on every exit. So a second command, though
refused, deleted the first one's draft. It also refused to go on after a kill, until its leftovers were removed by hand. Now the lock on
the cluster file's folder comes first, and everything new gets a name that is not in use. The one step that counts is the renaming of the
cluster file. Leftover witness folders are passed over and never deleted, since they cannot be told from those of a change that was undone.

Locks do not reach other hosts. With `--folders`, copies taken from a running cluster were accepted, and everything saved afterwards
was left behind. The commands now ask every node first.

## Claims without shard 0

Claims stay, since two copies of the change file can still diverge. They all lay in shard 0, and a replica did nothing until it had read them.

| option | verdict |
| --- | --- |
| The command claims before it writes the file, and replicas trust the file | A file from anywhere else would be believed, and a kill between the two steps leaves a key claimed for a prefix that no file has. |
| A replica remembers in its folder what was confirmed | It fails with an empty disk. |
| **Each shard has the claims of its own keys** | Chosen. A key that is not confirmed is withheld alone, and its traffic is not given to the prefix around it. |

On the way we found that a replica that takes sums read all its claims in one call, and so refused itself from 16,385 added prefixes on.

## Clusters that have already reused keys

We considered making them renumber before they start, which would have left no origin in any node. But an operator who upgraded
without reading the steps would have had no detection until the witnesses' folders were gathered. So they open as they are, and take no new
prefix until they are renumbered.

An origin must be dropped if the totals under it are lost. A total below its origin shows that, but only until it has grown past it.
Our first plan relied on that alone, and would have made totals fall after the next restart. The claims show a loss for good, because
such a cluster no longer writes any. They speak only for shard 0, though. Reused keys of another shard that has lost its totals are therefore
not counted until the cluster is renumbered, and `status` says so.

## What is left

- A sharded cluster that 0.3.0 laid out has its claims in shard 0 until it is resharded or renumbered. While that shard is down, a starting replica
  waits 2 s, and then serves all but the added prefixes.
- A loss that takes only part of a shard's history can leave an origin kept or dropped wrongly.
- Counts that 0.3.0 has already given to the wrong prefix stay there.
- Two diverged nodes can still spoil a key's record, if one is cut off between its last look and its claim. No file is accepted then, and
  `renumber --trust-change-file` is the way out.
