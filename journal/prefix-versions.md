# Telling each shard of the others' prefixes

## The problem

An added prefix has its key in one shard, and the prefix around it may have its own in another. A replica that started with an old folder while the first shard was down saved the inner prefix's traffic under the outer one, for good. It saw just what it would have seen if nothing had been added. An expected failure in the tests showed this.

Past 131,072 addresses, it also counted by its old copy, and said nothing.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Hold all counts until every shard has answered. | One shard would stop the others at every start. |
| Write every change to every shard. | Each would need room for all changes, and every change all shards. |
| Put the others' versions into each shard's log. | It changes the log's format, and each notice would outdate the commands under way there. |
| Keep them in a cell of their own. | Chosen. |

## The rule

Before a shard's log gains a tracked prefix, its coming version is written to each shard that has a prefix around that one, or a free key by which it could get one. A starting node lets a shard's counts go only if its copies of the unreachable shards cover that shard's cell.

The notice comes first, so a death between the two writes errs on the safe side. Until that shard's next change, a replica that starts while it is down then waits needlessly. Retiring needs no notice: an old copy counts under the retired key, which is held anyway.

Clusters of earlier releases have no such cell, and a restore or a resharding makes it out of date. The first replica that has read every shard writes it. A restored cell looks like a current one, so it names the history in which that was last done ([9452](bugs/9452-restored-shard-keeps-old-prefix-versions.md)).

## Past the bound

Dropping at the bound would lose traffic at nearly every long start, though the copy is nearly always current. So the further counts stay under their keys, and the replica notes their sums. Once it has the true list, it withdraws only the sums of keys that have gained a prefix inside them.
