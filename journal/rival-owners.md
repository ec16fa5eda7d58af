# The fast lane tells a replica of its rivals

## The problem

A replica that the witnesses do not answer flags its routers by the declaration alone, since a flag cannot wait. If it has lost one unawares, two replicas signal that router, and 0.7 of the limit is flagged ([4408](bugs/4408-old-folder-two-owners.md), [10201](bugs/10201-standby-and-owner-both-flag.md)).

## The design

The harm needs both signals to reach one meter, so a chain of greetings joins the two replicas. Every fast Hello and Welcome has 16 more bytes: three numbers, merged by their maximum. `Rivals` gives them their meaning.

| number | who raises it | who is silenced, unless the witnesses confirmed it within 3 s |
| --- | --- | --- |
| The latest revision | Every replica that has routers or listeners | A replica that lacks that revision |
| Stand-ins | Ten times a second, a replica that signals a router which is declared elsewhere | One that has not read the table since its start, while the number rises |
| Forcings | An heir, from 3 s before it forces | One that last read the table over 3 s before the number rose |

A replica that has heard no switch for 2 s is silenced too, so that it does not signal between a healing and the first Welcome. The last two numbers are counters and not times, so that one wrong clock cannot silence the cluster.

## Options that were not taken

None of these was built.

| option | why not |
| --- | --- |
| The revision alone | A loan changes no revision, and a restart beside a standby is the likelier case. |
| Meters judge an unconfirmed replica apart | While the witnesses are down every replica is unconfirmed, and a flood through many ingresses would be missed. |
| Signals name their routers | It is exact, and costs bytes in every signal and a table in every meter. |
| A lease that the polling thread renews | A thread that an attack starves would blind the replica. |

## Wrong guesses

- The first number was the revision that last changed the table of owners, so that other changes would silence nobody. `SeededOwners` then found a move that was taken back before the new owner had asked. That leaves no trace in the table, and the replica that has only the first revision flags the router too.
- A stand-in that woke from a pause signalled before its owner had heard of it. It now tells for 2 s first. Half a second was too little where its path from the router was the slower.
- A replica that was made the standby of its own router, and had no witnesses, took that for a loan.
- A replica that was still forcing went on signalling until it was forced away in turn, and one that was paused just after its start signalled before it had looked for rivals. Each showed in one of 3,000 seeds.
- Any rise of the forcings since a replica's last reading silenced it. When the witnesses failed during a forcing, that silenced every owner, and the forcing one too.
- The link takes a switch to answer from its start, so its first rumour was its own.

## What it costs

- The numbers name no router. A true owner with no witnesses is silenced by another router's forcing, or at its start by another's loan. It reports `exporter_moving`.
- An `apply` with no witnesses silences each owner from when the news of it comes until the revision itself does.
- A standby or an old owner that starts, wakes or regains the witnesses flags 2 s later.
- If the cluster has ever moved a router, a replica that starts with no witnesses flags half a second after its first Welcome.
- News takes up to four greetings, or about half a second. Two halves of the fast lane that join again therefore [wait for it](bugs/10301-rate-doubles-when-halves-rejoin.md).
