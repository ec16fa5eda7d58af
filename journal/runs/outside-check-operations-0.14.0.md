# The outside check of the operator's tools, for 0.14.0

A model, as tester, ran the unchanged release build of commit 03ff59f0. Each cluster had a network namespace of its own, on four cores of a machine that other work often filled.
Traffic came through captured interfaces or as sFlow, and routes went through ExaBGP to GoBGP. All nodes were on loopback, so no call used TLS.

## What it found

| bug | kind | needs | what the user sees |
| --- | --- | --- | --- |
| [20801](../bugs/20801-rehearsal-lifts-real-bans.md) | wrong | plain use | A rehearsed restore runs the unban script for the real cluster's bans. |
| [20802](../bugs/20802-restore-polices-exempt-host.md) | promise | plain use | After a restore, an exempt host is policed. |
| [20803](../bugs/20803-replaced-actors-lose-packets.md) | loss | plain use | Replacing the actors in turn loses the packets of past attacks. |
| [20804](../bugs/20804-new-actors-invent-a-record.md) | wrong | plain use | Naming other actors during a flood adds a false record. |
| [20805](../bugs/20805-restore-splits-records.md) | promise | plain use | A restore splits the records of attacks that are under way. |
| [20806](../bugs/20806-first-unban-not-confirmed.md) | promise | a short pause | The first unban of a cluster that only polices fails at once. |
| [20807](../bugs/20807-dead-actor-keeps-bans-suspended.md) | promise | several faults | One dead actor keeps restored bans suspended. |

Each script passed with `--control`. Three of the bugs come from state that a restore brings back, and that is then taken for current or for doubtful as a whole: 20801, 20802 and 20807.

## What held

- **Power cuts.** The nodes' folders lay on three ext4 file systems, which were shut down together with no flush of their logs, and then all programs were killed. The nodes' renamings and syncs were slowed, to widen the gaps between them.
  There were 30 cuts during or just after a `restore`, and 21 during an `apply --prefixes`, with one or two shards, and with updates or sums.
  The cluster came up by itself each time. Its totals were those from before or the backup's, and the backup's whenever the command had succeeded. Every repeated command succeeded, and the bans by hand were right.
- **Under attack.** A cluster of 16 replicas, three aggregators and two leaves had a ban by hand, a flood's ban and an exempt flood. It went through `backup`, `restore`, `apply --prefixes`, `reshard`, `prefixes renumber` and `join`.
  After each, two totals were exact at every replica, and the bans and the exemption stood. The router's routes, read twice a second, never changed.
  With 48 replicas the same held for a backup and two restores, which took over 20 s each on the full machine. That run then ran out of time.
- **A change of key.** Its first round restarted 34 nodes in turn, of which 24 were replicas. All 2,847 floods of 30 ms meanwhile were flagged, every node exited with 0, and the routes stayed. The run ran out of time in the second round.
- **Orders.** Bans, exemptions and routes survived the loss of all witnesses' folders with a backup from a replica, a resharding, and its undoing. They also survived empty folders at each actor in turn, and three new actors.
- **Moves of a router.** The old owner's disk, the new owner's and a witness's hung in turn during a move. Each `apply` named the disk after 5 s, and no sample was lost or doubled.
  Nor was any in four stops of a switch, a witness and a replica at once, as at a host's shutdown, or in four restarts of an owner or its standby.
- **The units' user and capabilities.** With those alone, set by `setpriv`, a replica captured and policed, and its scripts had no capability. That held after a restore in which a hung script made it run itself again.
  A `restore`, `reshard` and `prefixes renumber` by root left files that the nodes' user could open.
- **Files.** 49 variants of the cluster file, the key and the token went through `tokens`, `ingress`, `check` and `certificate`. 32 gave the usual result, and 17 were refused with their cause.

## Smaller faults, with no script

- A restore, or an undone resharding, runs the unban script again for an address that was unbanned since the backup or the resharding. The cause is that of 20801.
- If an actor's unban script is running at a restore, that ingress polices nothing until the script ends, or for up to 15 s. It was out for 12 s in one run.
- After an ingress was retired, the bans of floods that had come through it outlasted their linger by about 9 s. One record named the retired ingress as missing.
- A replica that has no applied revision exits with 1 if one of its interfaces is down when it starts. With a revision it goes on.

## Leads not followed

- No upgrade was tried, since no earlier release was at hand. Nor were the last two rounds of a change of key.
- The units were read, and not run under systemd, so their read-only mounts and their order at a shutdown are untested.
- `accept-loss` should open the gap of 20802 too, and regions should make that gap longer, and 20806 certain.
- A backup cuts its shards one after the other. One that is taken during a change of prefixes or variables may hold only a part of the change.
- A restore that forgets an added prefix may lift the bans by hand inside it for good, even if the prefix is added again.
- No power cut hit `reshard`, `prefixes renumber`, `adopt` or the workstation.
