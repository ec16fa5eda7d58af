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
| An interface that moved between two replicas of a host was read by both, for as long as the first was paused. | Sending the revision to the first reader first fails for one that is away. A lock file needs a folder that all share. | A reader holds an abstract Unix socket with the names of the cluster and the interface, and looks for those of overlapping interfaces. The kernel frees it with the process. |
| That left a gap until the next reader tried again, which was not reported if the first had let go before the second had the revision. | Reporting the gap would still lose counts. Passing the capture itself would need the place in libpcap's ring. | The first reads on until the second has its own capture open. It then passes the claim, with a time of the wall clock that divides the frames by the kernel's timestamps. A move between two interfaces that overlap still has a gap, which is always reported. |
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

## What is left

- A node that does not answer within 2 s has no say in a change, and costs the command that long.
- Replicas that embed the library do not follow revisions. They can be told of new addresses with no restart.
- Each poll copies and checksums the revision, which matters only near its limit.
