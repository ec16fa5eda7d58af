# One revision at the witnesses, in place of files on every host

## The problem

In a trial on twelve hosts, a changed rule meant copying the cluster's folder to each, which is 11 MB with a full routing table. A changed input meant a restart, and a core host's new address meant restarting every node: 406 at the target size.
A host that was down during the copy came back with old rules. Retiring and adding a prefix, as a route's flap would, lifted its bans by hand for good.

## Options

These were reasoned about, and only the chosen ones were built.

| question | option | verdict |
| --- | --- | --- |
| What travels? | The parsed settings | Every new key would need a second coder, and errors would lose their line numbers. |
| | **The two texts** | There is one parser. The difference is shown by flattening any TOML. |
| In what? | Pieces named by digest, as the prefixes are | The register never frees a name, so daily changes would fill it. |
| | **One compressed cell** | A change is atomic, and takes no more room than the last. The limit is 4 MiB. |
| Who reads it? | Every node, from the register | A switch has no part in the register, and a node that missed two witnesses' moves could never find it. |
| | **Replicas and aggregators, and any node from any other** | Only saved revisions are passed on, and the latest wins, so it does not matter who has it. |
| What does a restore do to it? | It goes back, as the prefixes do | That would bring back dead hosts' addresses and an old allow list. |
| | **Nodes give theirs back** | Numbers can then recur, so revisions are ordered by the history's generation first. |
| How does an input change? | The replica restarts itself | One edit would blind all 400 at once, and end their alerts. |
| | **Only the source that differs is closed and opened** | The exporters' gates belong to the tally, so their owners stay. |
| Do a host's files still count? | Never | With the witnesses down nothing could change, and with two of them moved nothing ever again. |
| | If they have changed since the node took the revision | A new host has no earlier state to compare with. |
| | **If the latest revision was made from them** | A note beside the cluster file says so, and is copied with the folder. Every earlier procedure still works. |
| A ban in a prefix that leaves the table | It is suspended | The victim is let through because a route flapped. This is now what `prefixes retire` does. |
| | **The prefix stays until the ban has ended** | |

## Rules and prefixes together

They are in different cells, and the prefixes in every shard, so one change cannot be atomic. It is judged whole first, and then the rules are saved before the prefixes.
A rule that names an untracked prefix was already safe, because a restore can cause that. A node reads the revision after each new piece of the prefixes and before it uses that, so it sees the same order.
The same step keeps the first shard's keys unconfirmed until the node has read the revision, and an actor lifts no ban before that.

Three things would have gone wrong with the obvious code, and were caught on paper:

- A replica that exits on an input that it cannot open would have started from its copy for ever, and never fetched the revision that mends it. It now runs on, if the input was applied.
- A running replica that is given a new address loses its last counts, since the others refuse the old one. The command makes you stop it first.
- A closed socket keeps its port while another thread polls it. So reopening a listener waits for the input thread's next turn.

## Faults of the first version

| fault | rejected | chosen |
| --- | --- | --- |
| An interface that moved between two replicas of a host was read by both, for as long as the first was paused. | Sending the revision to the first reader first fails for one that is away. A lock file needs a folder that all share. | A reader holds an abstract Unix socket with the names of the cluster and the interface, and looks for those of overlapping interfaces. The kernel frees it with the process. The price is a gap, until the next reader tries again. |
| Operators with different folders undid each other's changes. | Comparing revisions' numbers would let a job that applies only prefixes outdate every other folder. A plain `--force` would also overwrite a change that came after the refusal. | The folder's note has a digest of the texts that it began from, and `--overwrite` names the revision. |
| Any changed key reopened a listener, which lost its queue and its templates. So did another replica's first listener. | Handing the socket to a new source keeps the queue, but not the templates or sequences. | The source takes its new options between two pulls. |
| A listener's new address was not tried if its port stayed, so a mistyped host closed a listener that worked. | Refusing every such change would forbid going from `0.0.0.0` to one address. | It is always tried, and "in use" is forgiven only if the replica's own listener is in the way. |
| A copy of the folder from before `found` could be applied, and `join` then gave new hosts a file with no identity, as of a cluster that has never run. | Having `join` add the line would make its file differ from the revision. | The witnesses refuse such a change. |

## Figures

From `tests/cluster/measure_apply.py`, three runs each, on loopback with three aggregators and no traffic. All nodes shared 16 cores, and the build had no link-time optimisation.
Each is the command's whole time, until every node had the change.

| | dry run | change |
| --- | --- | --- |
| A limit, 400 replicas, 3 prefixes | 0.96 to 1.05 s | 1.92 to 1.98 s |
| A limit, 100 replicas, 1,062,046 prefixes | 0.12 to 0.15 s | 0.19 s |
| That table with 2,000 prefixes gone and 2,000 new, 100 replicas | 0.78 to 0.83 s | 1.49 to 1.64 s |
| A limit, 400 replicas, that table | 0.94 to 1.15 s | 2.06 to 2.43 s |
| The changed table, 400 replicas | 1.95 to 2.22 s | 4.23 to 4.48 s |

Those replicas had no inputs, so none built a matcher. A change includes the work of its dry run. The aim of 2 s for 400 is missed for a table, with 25 nodes on each core, and was not timed on real hosts.

Two trials of 25 s, one under the thread sanitizer, applied rules, prefixes and a second listener 86 times in all, while other nodes were killed, some with their folders. Every command succeeded, all nodes ended with the same revision,
and the listener that did not change counted each of its 19,111 samples.

## Variables still need a stop

`tallycast variables` adds and grows them by the machinery of `reshard`. Doing it in a running cluster was not built, because four things depend on the layout:

| what | why it is in the way |
| --- | --- |
| The frames' key is derived from its digest. | A node that was away could not hear that it has changed, except over HTTP, which a library's replica lacks. |
| A key's topic, and so its shard, is `key * topics / keys`. | Growth moves old keys to other witnesses. |
| Catch-all topics are numbered after all others. | Even a new variable changes the meaning of updates that are logged or on their way. |
| Every machine, and each packet thread's adder, takes its memory at start. | |

A design that would do: a variable is a list of extents, each with its own topics and shard, which are numbered after all earlier ones. The digest covers only the first layout. Witnesses take an extent before it is announced,
and a node that meets an unknown topic treats the update as lost and reads the register. Until then, `apply` refuses a table that needs more spare keys than are left.

A second reading, still with nothing built, found that this design is incomplete. It would also have to deal with these:

| what | why |
| --- | --- |
| A topic's multicast group is its number divided by a function of the count of topics. | Past 8,192 topics, one more regroups the old ones, and switches and subscribers would disagree. |
| A rollup's segments are numbered variable after variable, and their lanes depend on how many there are. | Growing any but the last variable renumbers them. Past 64 segments, any growth changes lanes. |
| An image with an unknown variable or key is refused as malformed, and so is a block of entries. | A witness that was away cannot recover, and so cannot serve the register, until it has the extents. So they must be in its log and in every snapshot, and the register alone will not do. |
| Backups and a replica's marks name the layout by its digest. | A backup must carry the extents, and a restore must be able to take some away. |
| `ShardMap` and the prefixes' logs give each shard one range of a variable's keys. | An extent in any but the last shard breaks that. |

That suggests two steps, of which `apply` needs only the first:

1. **Growth without new topics.** Keys past the first size belong to the variable's last topic. Switches, groups, subscriptions and the shards' ranges then stay as they are, and new segments are numbered after all earlier ones.
   The size only rises, so nodes merge it by taking the larger, with no agreement. A witness logs it before it admits such a key, and a publisher uses it once two have. The price is that the last shard gets all new keys, much as it has the spare ones now.
   The work is to enlarge the totals, layers, meters and pending ticks while they run, without touching fresh memory on a real-time thread.
2. **New variables.** Each takes its topics and its catch-all after all earlier numbers, and the divisor of the groups is fixed at the founding. Names need agreement, so this step uses the register.

## What is left

- A node that does not answer within 2 s has no say in a change, and costs the command that long.
- Replicas that embed the library do not follow revisions. They can be told of new addresses with no restart.
- Each poll copies and checksums the revision, which matters only near its limit.
