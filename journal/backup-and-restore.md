# Backup and restore as commands

## The problem

A backup was a shell function that stopped each witness and copied its folder, and it waited for ever if one ingress was dead (3020). A restore was another, with a file `restored` that renamed the history (1357, 1441, 1442).
When all three folders were lost, the witnesses refilled themselves from running nodes under timeouts, and gave everything up in three ways (1496, 3001, 3002).

## Options

| question | chosen | weighed, and not built |
| --- | --- | --- |
| What a backup holds | Totals and cells, with no updates or vector. A replica that takes sums can then give one, which the refill could not use. | A witness's image. A new history has no use for the old lives. |
| How a witness proves that it is current | It waits until it covers a vector that came from another witness a second after the command began. | Taking any ready witness, which may lag or be cut off. |
| How a restore reaches the witnesses | Signed HTTP calls. All stage the checkpoint, and only then does each rename it and start again in its own process. | Running it on each host, which needs the new identity to be carried between them by hand. |
| Who restarts replicas | The command. If the witnesses are not all ready, it first backs up what running nodes hold, since that may be the only copy. | The operator, on 400 hosts. |

Every run draws a new history, so a killed run leaves nothing that the next must understand.

## Measured

Each is one run of a build without link-time optimisation, on a busy machine. With 524,288 totals, the file has 4.6 MB, a backup takes 2.6 s and a restore 2.7 s. After 60 restores in a row that were each killed together with a witness, the next gave exact totals.
Archives of the folders of release 0.6.1, with two shards and an added prefix, were restored whole. How long a witness stands still while its totals are copied was not measured.

## Wrong guesses

- A checkpoint with totals and an empty vector would have looked complete to a new replica, which fetches only what a vector shows it to lack. The totals therefore pass for one update of a past life.
- The first draft waited for the witnesses to be ready before it restarted the replicas. They cannot be until they have heard half of the replicas.
- The first draft told only the nodes that had answered when the command began. One that was just restarting, after a killed run, stayed in the old history.
- A witness's datagrams to itself went to its sending socket, which nobody reads. So its calls to the register worked only while both other witnesses ran.
- The command locked a stopped witness's folder only for the rename. Of two restores at once, one installed what the other had staged, and reported its own backup. It now holds the folders throughout.
- Listing the cells once is not enough. The head of the prefixes may move on while it is read, and name a piece that the list lacks.

## Bugs that it ends

3020 and 1314. With the deletion of the refill, also 1496, 3001 and 3002. The guide's "Replace a host" now restarts every role on every other host (3019), and each of its waits ends after a minute with the cause.
