# Changing prefixes without changing what a key means

**Problem.** Totals are sums by key, and cannot be taken apart again. If two nodes ever give one key two meanings, traffic is
credited to the wrong prefix for good. Yet the list must change on a running cluster whose nodes reload in any order, and the
cluster has no agreement protocol to decide who gets a key. These options were reasoned about, not timed.

| option | verdict |
| --- | --- |
| Renumber from the new sorted list | Every key after the change shifts. |
| Put the changes in the schema | Nodes refuse each other until the last has reloaded, so each change is an outage. |
| Derive the key from a hash of the prefix | Independent of order, but two prefixes collide after about 75 additions to 4,096 keys. |
| Spare keys handed out by an append-only file with a hash chain | Right in any order of reloads. Kept, but not enough. |
| Compare the chains' heads in `status` | Finds a divergence only after counts have been mixed. |
| Claims in a replicated variable | Chosen, on top of the file. |

**The chain is not enough.** It catches an edited or truncated file. It does not catch an operator who runs `prefixes add` on two
machines: both files are valid, and both give out the first spare key.

**Claims need only sums.** A node adds (hash of the prefix, 1) to the key's entry in `key-claims`. All claims agree exactly when the
first counter is the hash times the second. The node waits until its claim is saved, and then for totals whose proven age shows that
they hold everything saved before that moment. Of two rivals, the one saved later must see the other, so at most one goes ahead. This
uses the proven age and not the 20 ms bound, so far sites can claim too.

**Bids come before claims.** At first the loser of a race took its claim back by adding its negative. If it died first, the key stayed
contested, and no replica could start again. Letting any node repair the entry fails, since 400 would all subtract the same
difference. So a node now adds a bid to the upper half of the second counter, and claims only if no rival bid came between its two
looks. A bid binds nobody: one that has not become a claim in 0.7 s is passed over. The claim itself is unchanged, so safety rests on
no timer, and the claims of 0.2.0 still hold. A node that finds its claim already there writes nothing.

**Keys were reused,** until [renumbering](../renumbering.md) replaced that. With 4,096 spare keys and no reuse, ordinary routing churn used a cluster up.

| option | verdict |
| --- | --- |
| Many more spare keys | 16 bytes each at every node, and it only postpones the end. |
| Growing the variable | Its size is in the layout's digest, and decides each key's topic. |
| Zeroing a key with a negative update | The detector would see a flood of 2^64 bytes. |
| Writing the key's total into the change file, and subtracting it in answers | Chosen. The totals themselves are never touched. |

A `reclaim` line makes a retired key spare again, and gives it the oldest entry of `key-claims` with that entry's value at the time.
`prefixes add` insists that every node has the retirement before it reads the totals, and the reclaiming before it uses a key. A replica
that later starts from an older file finds a foreign claim. One with no file at all has no claim to compare, so claims on a reused entry weigh
2^16, and every replica looks at the first entry before it counts.

**A fault that unit tests missed.** Writers first locked the change file's folder, since the file itself is replaced. `tallycast up` locks
the same folder for as long as it runs, so the first `prefixes add` on a real cluster hung for ever. Writers now use a lock file of their
own, and give up with a message after 10 s.

**What is left.** A key can still be spoilt if a node's claim is held up for longer than its bid lasts, a rival claims meanwhile, and
the node then dies. The change file only grows. Reclaiming waits for every replica, so a dead one must be mended or retired first.
