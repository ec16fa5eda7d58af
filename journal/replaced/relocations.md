# A restore moves nodes, and makes no revision

It was replaced by [one configuration](../one-configuration.md).

## The problem

In 0.9.1 a restore onto other hosts [made a revision](stamped-files.md) to carry the new addresses. That had to outrank every other, and it also held tokens and rules.
An outside check, run by a model, found six bugs in it, after three had been mended one at a time (6222 to 6224).

| it | bugs |
| --- | --- |
| outranked later revisions at nodes that were stopped, and those of the real cluster after a rehearsal | 6443, 6441 |
| had to be stamped on the operator's files, at the command's very end | 6445, 6448 |
| lay only in the first shard's register, which no node could find by the old addresses | 6446, 6447 |

## Options

These were reasoned about. Only the last was built.

| option | verdict |
| --- | --- |
| Refuse the restore until every node has answered. | A restore is for when hosts are gone. |
| A host's addresses always count. | An old file would undo "Replace a host". |
| A host's addresses count if no revision has ever had them. | The revisions that exist do not say which they replaced, and a typing error would hold for good. |
| A rehearsal gets another identity. | The command cannot tell it from the loss of all hosts, and every host would need the file again. |
| **A revision has two parts, its texts and its relocation, which are ranked apart.** | Two revisions merge in any order to the same result, so it does not matter who returns when. |

The id stays as it was, so nothing is stamped, and the check of the hosts' files is gone. The command hands the revision to every node that answers before any starts again.
That also ended the two seconds in which emptied nodes took a revoked token from their hosts' old files after a restore, and the other hosts need no new file.

A new host's node must start before the restore has moved it. So one with no stored revision goes by its file's addresses, if the revision has it on another host where it does not answer.

A restore that moves every node notes the witnesses that it has left. A node whose files name one of those takes nothing from that cluster, and refuses a folder of it.
Ignoring only the revision would not do, since the folder also has that history's marks and bans.

## Cost

- A revision has format 2 once its cluster has been restored.
- The design deleted the stamping and one refusal, but added more lines than that.

## What is left

- If neither the backup nor a running node has a revision, or the latest is from before a resharding, the command cannot tell that anything has moved. The hosts' files then decide, and a rehearsal's folders are not refused.
