# A change of prefixes names the version that its command saw

## The problem

A replica planned each call afresh against whatever it found. One that was paused in a call finished it minutes later, and undid commands that had exited with 0 since (bugs 4211 and 4303).

## Options

| option | why, or why not |
| --- | --- |
| A deadline in the call | It needs the hosts' clocks to agree, and a pause can fall between the check and the write. |
| The version at the call's arrival | The call can wait in a paused replica's socket. |
| An id for each command, kept in the register | A command that is run again has another id. |
| **The version that the command saw** | The register's own swap enforces it, wherever the pause falls. |

## The choice

The command first learns each shard's history and version, and sends them with the change. The replica writes a shard only at that version, so each call writes each shard at most once.
`prefixes add` and `retire` try again with the new version, since their lists mean the same against any table. `apply --prefixes` has shown a difference, so it stops.

That alone leaves a hole. An `add` that finds its prefix tracked would write nothing, and an earlier `retire` could still land after it. So a shard that has any of the named prefixes gets a new version, even with no records.
A later `apply` names only a difference, so a call to apply also gives up its prefixes once it sees a later revision.

## Rules and tables

Rules and prefixes are in different cells, and each change is checked against the other's. So two could pass each other (bug 6048), and two tables could each win a different shard (6043).
After `apply` has saved its rules, it therefore *fences* each shard: it writes a new version with no records. A change of prefixes reads the rules after the version at which it will write. So it has either seen the new rules, or it loses to the fence, or it came before the fence, where `apply` sees it.

## Cost

Each `apply` writes once to every shard, and waits 2 s for one that is down, after its rules are saved. `prefixes add` and `retire` send their list twice, and one that changes nothing costs a write to the register. Nothing stored changes its format.
