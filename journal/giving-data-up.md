# Only an explicit act gives data up

## The problem

Outside checks of 0.9.0 found five ways in which a command gave up saved counts that the operator had not agreed to lose (4202 to 4204, 4208 and 4209), and five in which it guessed from its own host
(4201, 4216, 4217, 4227 and 4230). The tests had hidden them, since all their nodes shared one folder and one address. Two habits lay behind them. A command acted on every shard, and it took a failed question for a harmless answer.

The options below were walked through the bugs' triggers on paper. Unless a row says so, only the chosen ones were built, and nothing was timed.

## Which shards accept a loss

| option | result |
| --- | --- |
| While any shard needs only replicas excused, do only that. | The second run of the same command gives the other shard up, and every command must be safe to run again. |
| **Of several shards, only one that is named gives anything up.** | Chosen. `status` gives the command with its shard. |

## Which shards are restored

| option | result |
| --- | --- |
| All, unless `--shard` is given. | The guide's rescue still loses counts by default. |
| Those that are not ready. | After a power cut a sound shard may only be waiting for replicas. |
| Those that have lost their folders, or all if none has. | A run that is killed near its end leaves no shard lost, so the next takes all back. |
| A note beside the cluster file remembers the choice. | It is missing on another host, and after a run that did end. |
| Those that have lost their folders, and those that were restored alone from this backup. | Built first. An outside check then lost a second shard, and its rescue took the first back again (6061). |
| **Those that have lost their folders, or else those of the last run that spared some.** | Chosen. The history's name for its backup carries that, so no format changes. |

## Old folders in a reshard

Only the replicas' marks show that folders are old, and the replicas are stopped and elsewhere while the command runs.

| option | result |
| --- | --- |
| Gather the replicas' folders too. | No step may need every ingress. |
| Carry the old streams into the new history, and let the witnesses judge old marks. | A replica shows one mark to each shard, so going to fewer shards leaves some unchecked. |
| Put the old ends into the register. | A replica can read that only after it has registered, and others have given fresh answers by then. |
| **Put them into the new cluster file.** | Chosen. That file must reach every host anyway. A replica that finds itself ahead shows a mark of another history with the present generation, which already proves a loss, and which `accept-loss` or `restore` voids. |

## Who holds all totals

Letting `backup` take a replica that lists all topics would have dropped the added variables, and left the witnesses unable to fetch from it after two lost folders. Such a replica now simply takes the whole shard,
so every place that asks gets the same answer.
