# A change of prefixes over several shards

[Each shard keeps its own keys' meanings](witnesses-assign-keys.md), so such a change is several commits. [16601](bugs/16601-gap-between-shards.md) and [16602](bugs/16602-full-shard-half-applies.md) showed that the states between them lost traffic.

## Options

Only the chosen one was built.

| option | verdict |
| --- | --- |
| Write pending records everywhere, and switch them on by one cell in the first shard | It is atomic, but a shard's meanings would rest on another's register. A restore of either alone could then strand them. |
| Add before retiring, and change nothing at the nodes | A node follows each shard on its own, and could still read the retirement first. |
| Read every shard again before using any retirement | One shard that is down would stop retirements in all. |
| **Add before retiring, and name the logs that a retirement rests on** | No format changes, and each shard stays whole by itself. |

Before a shard's log retires prefixes, the writer raises that shard's [versions](prefix-versions.md) of the logs that have tracked prefixes inside or around them. A node that reads new retirements reads those versions,
fetches each log of which its copy is older, and uses them all together. If it cannot, it keeps the old table, which still covers the addresses.

So every table on the way has all of the old prefixes or all of the new. The switch is not atomic: for a moment an address can count for a prefix of either table that is not its longest in that table. It never counts for none, nor for one that is wider than both.

## Found on the way

The notice of a coming addition named the log's next version. But a large addition first claims the head, which takes that version, so a copy with only the claim passed for current. The notice now names the version that has the records.

## Cost

A retirement with shards takes one more call by the writer, and one more read at each node. A shard that both gains and loses prefixes may take two commits. A node that lacks a change of a shard that is down now also puts off the retirements that rest on it.

A restore of one shard can still bring back its retirement without another's addition, or the reverse, since the operator has chosen two times. The replicas list the lost prefixes.
