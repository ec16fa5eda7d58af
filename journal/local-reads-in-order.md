# Local reads in the order of answers

## The problem

A replica that takes sums has two sources: a witness, which is a few milliseconds old, and its own copy, which is up to 0.7 s old. P2 says that each answer contains all that the one before did.
The replica kept that only key by key ([15003](bugs/15003-local-read-lacks-publish.md)), in tables that a follower kept alive for ever ([16308](bugs/16308-read-keys-stay-in-memory.md)).

Suppose that a witness has shown more in key A than the own copy has. The replica cannot tell whether that came from a publish to A alone, or from one to A and B. The two look the same to it, and they need different answers for B. So a local read of B must be refused, or must wait.

## Options

Only the last was built. The others were rejected on reading the code, and have no figures.

| option | why not |
| --- | --- |
| Wait for the next rollup, or ask a witness. | `read_local` promises never to wait for another node. |
| Refuse until the own copy is proved to hold the last answer. | It needs no memory, but a follower of one quiet key would end all local reads. |
| Compare each answer with the own copy when it comes. | That decodes the key's segment of each waiting rollup, on the path of every read. |
| Keep the answers, and compare them when a local read asks. | Chosen. |

A local read walks the kept answers from the oldest. It passes one that the own copy is proved to hold, or whose totals all equal the own ones, since that showed nothing new. Each total is found equal only once.
A publish has one variable, so each variable has a queue of its own. One for all of them was tried first, and refused a read that an existing test rightly expects.
A queue has at most 262,144 keys, which take 5 MiB. Past that, the oldest answers keep only their place in the order, and must be proved to be held. An answer that repeats the last one is not kept.

## What it cost

While any caller of a replica reads busy keys from a witness more often than rollups come, every local read of that variable and shard is refused there. Before, only those keys were.
In one run each of tests/history/run.py with sums, whose clients mix the two on a busy machine, 88% of local reads were refused, against 84% on 0.13.0.
The benchmark's readers mix them too, so expect fewer of their local reads to have a total to check. They then take the age from a read of no keys, which is never refused. That share was not measured.
