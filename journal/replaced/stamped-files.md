# Each file names its revision, and nodes remember revocations

It was replaced by [one configuration](../one-configuration.md).

## The problem

In 0.9.0 a node chose between its host's files and the applied revision by a number in a note beside the files. Nothing bound the note to them. The outside checks of
configuration and of the tools found over a dozen ways in which that brought a revoked token back, and nodes reported the revision that they had heard of, not what they ran by.
An operator must still be able to revoke a token while the witnesses are down, so the host's files cannot simply stop counting.

## Options

These were reasoned about, by walking each find's steps through them. Only the chosen ones were built.

| question | option | verdict |
| --- | --- | --- |
| When does a host's file count? | Never: an urgent edit becomes a signed child of the last revision | Two children can fork, which needs a second agreement. |
| | If the note's digest matches it | An edit never matches, and edits are the point. |
| | Unless its digest is that of an earlier revision | An old copy with one edit, as for a change of key, passes for new. |
| | **If a comment in it names this revision or a later one** | The comment travels with the file, through edits and copies of one file alone. |
| Rules with no such comment | They never count | A program that writes the rules could no longer change them without witnesses. |
| | **They count if the cluster file does, and the note is current** | So the note stays, and now names its cluster. |
| An old copy of the same revision, or of a cluster with none | Compare with what the nodes run by | A revoked token and a newly added one look the same there. |
| | A revoked token never works again | One mistaken `--overwrite` would then force new tokens on every client. |
| | **Nodes remember removed tokens, and a revision that shows one raises an epoch** | The epoch is in the comment, so a node that was away follows too. |
| An empty folder | Refuse tokens until the witnesses confirm the revision | That blocks unbans while they are down. |
| | Until any node answers | Two nodes of one host lose their folders together. |
| | **Until a node that kept its folder answers, or two witnesses** | After the loss of every folder, the operator can still look and restore. |
| `reshard` or `up` from an old file | Refuse | The cluster is stopped, so the operator cannot fetch the applied texts. |
| | **Bring the file up to date first** | The old one is kept. |
| A restore onto other hosts | Leave the revision out of the backup | The limits and revocations would go back to those of the kept files. |
| | **Stage a new revision that differs only in its addresses** | It was [replaced](relocations.md). |

Two guesses were wrong. The stamps alone seemed to be enough, until the steps of 4341 were walked through: with no revision there is no stamp. And the first record of removed tokens
had no revision in it, so a node that started from an older stored revision would have revoked, for good, every token that was added since.

An outside check of the first version found nine regressions, 6221 to 6227, 6232 and 6233. Three came from what 0.9.0 had stored, and three from making a revision at a restore too readily.
One showed that a single node cannot tell a removal from a host that was rolled back, so now most of the nodes that it asks decide.

## Cost

- `apply` writes a line into both of the operator's files.
- Each node keeps one more file, `tokens`, with a line for each token that was ever listed.
- A node's first call with a token can wait a second after its start, if a node that it asks is silent.
- The first shard's witnesses each make up to six more HTTP calls every 2 s, once something has been applied.
- A running node cannot be given another `http` address by `apply`.

## What is left

- A rules file from before the first `apply`, copied alone beside a current cluster file and note, passes for an edit. So does an unedited copy of the latest revision that replaces an edit
  of the rules. `status` names the nodes in the first case, and in the second only while some still have the edit.
- A node that was away during a revocation, and starts with its old folder and old files while it can reach nobody, takes the token. It cannot be told from one that missed nothing.
- A witness whose file is from before `found` takes its tokens if nobody answers, even with an empty folder.
