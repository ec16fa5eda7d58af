# The applied revision is the only configuration

## The problem

In 0.9.2 a node chose among its stored revision, a borrowed one, each of its host's two files, a note beside them and a restore's addresses. [Stamps](replaced/stamped-files.md) in the files decided, and
nodes voted on whether a token that some file lacked had been revoked or only not yet added. Each fix added a clause, and [6121](bugs/6121-some-revocations-are-forgotten.md), [7090](bugs/7090-first-starter-keeps-revoked-token.md)
and [6584](bugs/6584-edit-cannot-undo-a-move.md) stayed open. Their files argued that no fix exists, because a node sees the same in two histories that need opposite results. That is true only of a node that must decide. It can refuse, and the operator can say which history it is.

## The rule

- A revision is a value that merges: the texts with the greater generation, number and hash win, and revocations are a union. Every copy is such a value: the register's cell, a node's file, a backup, and the note in the operator's folder. So nothing chooses among sources.
- A node takes tokens only once it has what two witnesses had at some moment since its start, or a command has answered the nonce of that start.
- A revocation is confirmed when the register and every node have it. The first covers nodes that start later, and the second those that run.

## Options

These were reasoned about, and only the chosen ones were built.

| question | option | verdict |
| --- | --- | --- |
| How does a switch, which has no client of the register, catch up? | Ask two witnesses for their own copies | Those lag, and an old folder's copy would count. The register already knows which folders to trust. |
| | **Have a node that has a client read the register after the call came** | Answers are signed for one call, so an old one cannot be replayed. |
| `apply` with no witnesses | Fall back by itself | A command in a minority would fork in silence, and an old folder would open tokens. |
| | **A flag, which the refusal names** | The operator states that this folder is the latest. |
| A revoked token that is listed again | An epoch that brings it back | Revocations then no longer merge by union, which is what needed the votes. |
| | **Refuse it** | A mistaken `--overwrite` costs a new token. |
| A token that is deleted by hand where nodes run by files | A node revokes what leaves its file | One old file would revoke it everywhere (6444). |
| | Only the comment of `tokens remove` revokes | An old file would bring back what 0.9.2 kept out. |
| | **Nodes list all that they have known, and `reload` revokes what both the operator's file and the nodes have dropped** | That list stays out of the register, so a new cluster writes nothing there. |
| Does `up` make a revision? | Always | Its nodes share one file, which is one configuration already. |
| | **Only if the cluster has one** | It leaves the revision in the note, where the nodes find it. |
| What the operator's folder notes | An id and a digest | A restore then has to rebuild a lost revision from files that may be edited. |
| | **The whole revision** | It also gives a three-way comparison, and moves a cluster in which no node can start. |
| A restore that moves nodes | [Rank addresses apart from texts](replaced/relocations.md) | It is a second source, and could not be undone (6584). |
| | A revision of a later generation, and no more | It lost the rules of a later revision that only stopped nodes had ([9501](bugs/9501-moved-restore-loses-later-rules.md)). |
| | **That, and it notes its base and its addresses** | A merge puts the addresses onto later texts. It is still one value, and the next `apply` ends it. |

A first plan confirmed a revocation once every node had it. A node that restarts on an old folder reads only the register, which the witnesses' own processes may not have written yet, so the register counts as one more that must confirm.
A second mistake was to judge only the command that revokes: run again, it would have succeeded with the node still away. The note now keeps who is owed.

## Cost

- With the first shard's witnesses down, a node that starts takes no token, so thin clients and the page cannot use it. Commands sign, and still work.
- A switch is not ready until it has reached a witness by TCP.
- An edit on a host, followed by a signal or a restart, no longer changes rules.
- Three special cases are left. A new host's node runs by its file's addresses until a restore moves it, and takes no token meanwhile. A revision names the witnesses that a rehearsal left behind. A revision from before a resharding gives only tokens and rules.

## Tests

`SeededRevisions` in tests/unit/service/revisions_test.cpp runs real followers in simulated time, with starts, cuts, old folders, old files and forks, also between a call and its answer.
It catches a peer's word that opens tokens, a lender that does not read the witnesses, and a merge that drops revocations. At first it missed a nonce that is not compared, so commands now also arrive late.
